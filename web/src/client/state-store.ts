/** Durable device state in IndexedDB, which only one tab at a time can write. */

import { type DBSchema, type IDBPDatabase, openDB } from "idb";
import { EMPTY_BYTES, equalBytes } from "../bytes.ts";
import { hashFields } from "../crypto/hashing.ts";
import { sleep } from "./timers.ts";

const DATABASE_NAME = "ruvera";
const DATABASE_VERSION = 1;
const STORE_NAME = "devices";
/** The keys of device states are hexadecimal, and so sort before this prefix. */
export const SUM_COUNT_KEY_PREFIX = "sum-count/";
// The timeout is a count of short timers, so that a suspended page does not use it up.
const TIMEOUT_TICK_COUNT = 10;
const TIMEOUT_TICK_MS = 1000;

/** A lost state loses the exposure count, hence `copy`. Releases before 0.5.0 stored only `data`. */
export interface StoredState {
  data: Uint8Array;
  copy?: Uint8Array;
  checksum?: Uint8Array;
}

interface Row {
  ownerId: string;
  state: StoredState | null;
}

interface Schema extends DBSchema {
  [STORE_NAME]: { key: string; value: Row };
}

/** The browser refused or failed to read or write the state. */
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
    return row?.state ? { data: selectIntactCopy(row.state) } : null;
  }

  /** Returns the stored state, and keeps its owner. */
  async read(): Promise<Uint8Array | null> {
    const row = await accessDatabase((database) => database.get(STORE_NAME, this.key));
    return row?.state ? selectIntactCopy(row.state) : null;
  }

  /** Returns whether any instance has claimed the key. */
  async isClaimed(): Promise<boolean> {
    return (await accessDatabase((database) => database.count(STORE_NAME, this.key))) > 0;
  }

  /** Durably stores `data`, or throws SupersededError or StorageError. */
  async save(data: Uint8Array): Promise<void> {
    const state = createStoredState(data);
    const row = await this.#updateRow((oldRow) =>
      oldRow?.ownerId === this.#ownerId ? { ...oldRow, state } : oldRow,
    );
    if (row?.state !== state) throw new SupersededError("another tab has claimed the device state");
  }

  /** Atomically applies `transform` to the state, if there is one, and keeps its owner. */
  async update(transform: (data: Uint8Array) => Uint8Array): Promise<void> {
    await this.#updateRow((row) =>
      row?.state
        ? { ...row, state: createStoredState(transform(selectIntactCopy(row.state))) }
        : row,
    );
  }

  /** Replaces the state by the result of `minimize`, or deletes it if that is null. */
  async shrink(minimize: (data: Uint8Array) => Uint8Array | null): Promise<void> {
    await this.#updateRow((row) => {
      const data = row?.state && minimize(selectIntactCopy(row.state));
      return data ? { ownerId: this.#ownerId, state: createStoredState(data) } : undefined;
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
  return accessDatabase((database) =>
    database.getAllKeys(STORE_NAME, IDBKeyRange.upperBound(SUM_COUNT_KEY_PREFIX)),
  );
}

function createStoredState(data: Uint8Array): StoredState {
  return { data, copy: data.slice(), checksum: computeChecksum(data) };
}

function computeChecksum(data: Uint8Array): Uint8Array {
  return hashFields("stored-state", data);
}

/** Returns no bytes if both copies are damaged. */
function selectIntactCopy({ data, copy = data, checksum }: StoredState): Uint8Array {
  if (equalBytes(data, copy)) return data;
  const intact = [data, copy].find(
    (item) => checksum && equalBytes(computeChecksum(item), checksum),
  );
  return intact ?? EMPTY_BYTES;
}

type Operation<T> = (database: IDBPDatabase<Schema>) => Promise<T>;

async function accessDatabase<T>(operation: Operation<T>): Promise<T> {
  const finished = new AbortController();
  const rejectAfterTimeout = async () => {
    for (let tick = 0; tick < TIMEOUT_TICK_COUNT && !finished.signal.aborted; tick++) {
      await sleep(TIMEOUT_TICK_MS, finished.signal);
    }
    throw new StorageError("the access to the device state has timed out");
  };
  try {
    return await Promise.race([runOperation(operation, finished.signal), rejectAfterTimeout()]);
  } finally {
    finished.abort();
  }
}

async function runOperation<T>(operation: Operation<T>, signal: AbortSignal): Promise<T> {
  let database: IDBPDatabase<Schema> | undefined;
  try {
    // A browser may close a long-lived connection while the page is suspended.
    database = await openDB<Schema>(DATABASE_NAME, DATABASE_VERSION, {
      upgrade: (newDatabase) => newDatabase.createObjectStore(STORE_NAME),
    });
    signal.throwIfAborted();
    return await operation(database);
  } catch (error) {
    throw new StorageError("cannot access the device state", { cause: error });
  } finally {
    database?.close();
  }
}
