/** Durable device state in IndexedDB, which only one tab at a time can write. */

import { type DBSchema, type IDBPDatabase, openDB } from "idb";

const DATABASE_NAME = "ruvera";
const DATABASE_VERSION = 1;
const STORE_NAME = "devices";

export interface StoredState {
  data: Uint8Array;
}

interface Row {
  ownerId: string;
  state: StoredState | null;
}

interface Schema extends DBSchema {
  [STORE_NAME]: { key: string; value: Row };
}

/** The browser refused to read or write the state. */
export class StorageError extends Error {}
/** Another tab has claimed the state. */
export class SupersededError extends Error {}

/**
 * The state under `key`. Each write checks a fencing token, so a tab that was suspended while it
 * held the lock cannot persist, and therefore cannot send, anything that contradicts its successor.
 */
export class StateStore {
  readonly #ownerId = crypto.randomUUID();

  constructor(private readonly key: string) {}

  /** Revokes the write access of every other instance, and returns the stored state. */
  async claim(): Promise<StoredState | null> {
    const row = await this.#updateRow((oldRow) => ({
      ownerId: this.#ownerId,
      state: oldRow?.state ?? null,
    }));
    return row?.state ?? null;
  }

  /** Durably stores `data`, or throws SupersededError or StorageError. */
  async save(data: Uint8Array): Promise<void> {
    const state = { data };
    const row = await this.#updateRow((oldRow) =>
      oldRow?.ownerId === this.#ownerId ? { ...oldRow, state } : oldRow,
    );
    if (row?.state !== state) throw new SupersededError("another tab has claimed the device state");
  }

  /** Replaces the state by the result of `minimize`, or deletes it if that is null. */
  async shrink(minimize: (data: Uint8Array) => Uint8Array | null): Promise<void> {
    await this.#updateRow((row) => {
      const data = row?.state && minimize(row.state.data);
      return data ? { ownerId: this.#ownerId, state: { data } } : undefined;
    });
  }

  #updateRow(transformRow: (row: Row | undefined) => Row | undefined): Promise<Row | undefined> {
    return accessDatabase(async (database) => {
      const { store, done } = database.transaction(STORE_NAME, "readwrite", {
        durability: "strict",
      });
      const row = transformRow(await store.get(this.key));
      await Promise.all([row ? store.put(row, this.key) : store.delete(this.key), done]);
      return row;
    });
  }
}

export function listStateKeys(): Promise<string[]> {
  return accessDatabase((database) => database.getAllKeys(STORE_NAME));
}

async function accessDatabase<T>(
  operation: (database: IDBPDatabase<Schema>) => Promise<T>,
): Promise<T> {
  let database: IDBPDatabase<Schema> | undefined;
  try {
    // A browser may close a long-lived connection while the page is suspended.
    database = await openDB<Schema>(DATABASE_NAME, DATABASE_VERSION, {
      upgrade: (newDatabase) => newDatabase.createObjectStore(STORE_NAME),
    });
    return await operation(database);
  } catch (error) {
    throw new StorageError("cannot access the device state", { cause: error });
  } finally {
    database?.close();
  }
}
