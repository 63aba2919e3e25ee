/** Durable device state in IndexedDB, which only one tab at a time can write. */

import { EMPTY_BYTES, equalBytes } from "../bytes.ts";
import { hashFields } from "../crypto/hashing.ts";
import { listRowKeys, readRow, updateRow } from "./row-log.ts";

/** The keys of device states are hexadecimal, and so sort before this prefix. */
export const SUM_COUNT_KEY_PREFIX = "sum-count/";

/** A lost state loses the exposure count, hence `copy`. */
export interface StoredState {
  data: Uint8Array;
  copy?: Uint8Array;
  checksum?: Uint8Array;
}

interface Row {
  ownerId: string;
  state: StoredState | null;
}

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
    const row = await updateRow<Row>(this.key, (oldRow) => ({
      ownerId: this.#ownerId,
      state: oldRow?.state ?? null,
    }));
    return row?.state ? { data: selectIntactCopy(row.state) } : null;
  }

  /** Returns the stored state, and keeps its owner. */
  async read(): Promise<Uint8Array | null> {
    const row = await readRow<Row>(this.key);
    return row?.state ? selectIntactCopy(row.state) : null;
  }

  /** Returns whether any instance has claimed the key. */
  async isClaimed(): Promise<boolean> {
    return (await readRow(this.key)) !== undefined;
  }

  /** Durably stores `data`, or throws SupersededError or StorageError. */
  async save(data: Uint8Array): Promise<void> {
    const state = createStoredState(data);
    const row = await updateRow<Row>(this.key, (oldRow) =>
      oldRow?.ownerId === this.#ownerId ? { ...oldRow, state } : oldRow,
    );
    if (row?.state !== state) throw new SupersededError("another tab has claimed the device state");
  }

  /** Atomically applies `transform` to the state, if there is one, and keeps its owner. */
  async update(transform: (data: Uint8Array) => Uint8Array): Promise<void> {
    await updateRow<Row>(this.key, (row) =>
      row?.state
        ? { ...row, state: createStoredState(transform(selectIntactCopy(row.state))) }
        : row,
    );
  }

  /** Replaces the state by the result of `minimize`, or deletes it if that is null. */
  async shrink(minimize: (data: Uint8Array) => Uint8Array | null): Promise<void> {
    await updateRow<Row>(this.key, (row) => {
      const data = row?.state && minimize(selectIntactCopy(row.state));
      return data ? { ownerId: this.#ownerId, state: createStoredState(data) } : undefined;
    });
  }
}

export function listStateKeys(): Promise<string[]> {
  return listRowKeys(SUM_COUNT_KEY_PREFIX);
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
