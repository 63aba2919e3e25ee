/**
 * Rows in IndexedDB with atomic updates that a frozen tab cannot block.
 *
 * A transaction that waits for JavaScript blocks every other tab while its own tab is frozen, so
 * each one here issues all of its requests at once and commits. An update reads the last revision
 * number and adds the next, which fails if another writer was first. Revision numbers are thus never
 * deleted, but a superseded revision keeps nothing else.
 */

import { type DBSchema, type IDBPDatabase, openDB } from "idb";
import { sleep } from "./timers.ts";

export const DATABASE_NAME = "ruvera-2";
export const STORE_NAME = "revisions";
// The timeout is a count of short timers, so that a suspended page does not use it up.
const TIMEOUT_TICK_COUNT = 10;
const TIMEOUT_TICK_MS = 1000;

/** The highest revision of a `key` has its row, or no `row` after a deletion. */
interface Revision {
  number: number;
  key?: string;
  row?: unknown;
}

interface Schema extends DBSchema {
  [STORE_NAME]: { key: number; value: Revision; indexes: { key: string } };
}

type Database = IDBPDatabase<Schema>;
type Operation<T> = (database: Database, signal: AbortSignal) => Promise<T>;

/** The browser refused or failed to read or write the state. */
export class StorageError extends Error {}

export function readRow<Row>(key: string): Promise<Row | undefined> {
  return accessDatabase(async (database) => {
    const { revisions } = await readRevisions(database, key);
    return revisions.at(-1)?.row as Row | undefined;
  });
}

/** Durably replaces the row by the result of `transformRow`, which may run more than once. */
export function updateRow<Row>(
  key: string,
  transformRow: (row: Row | undefined) => Row | undefined,
): Promise<Row | undefined> {
  return accessDatabase(async (database, signal) => {
    for (;;) {
      const { revisions, nextNumber } = await readRevisions(database, key);
      const oldRow = revisions.at(-1)?.row as Row | undefined;
      const row = transformRow(oldRow);
      signal.throwIfAborted();
      if (row !== oldRow) {
        const revision = { number: nextNumber, key, row };
        if (!(await addRevision(database, revision))) continue;
        revisions.push(revision);
      }
      await eraseRevisions(database, row === undefined ? revisions : revisions.slice(0, -1));
      return row;
    }
  });
}

/** Returns the keys up to `lastKey` that have a revision which is not erased. */
export function listRowKeys(lastKey: string): Promise<string[]> {
  return accessDatabase(async (database) => {
    const transaction = database.transaction(STORE_NAME);
    const request = transaction.store.index("key").getAll(IDBKeyRange.upperBound(lastKey));
    transaction.commit();
    const [revisions] = await Promise.all([request, transaction.done]);
    return [...new Set(revisions.flatMap(({ key }) => key ?? []))];
  });
}

async function readRevisions(database: Database, key: string) {
  const transaction = database.transaction(STORE_NAME);
  const { store, done } = transaction;
  const requests = [store.index("key").getAll(key), store.openKeyCursor(null, "prev")] as const;
  transaction.commit();
  const [revisions, lastRevision] = await Promise.all([...requests, done]);
  return { revisions, nextNumber: (lastRevision?.key ?? 0) + 1 };
}

/** Returns false if another writer has added a revision with this number. */
async function addRevision(database: Database, revision: Revision): Promise<boolean> {
  const transaction = database.transaction(STORE_NAME, "readwrite", { durability: "strict" });
  const request = transaction.store.add(revision);
  transaction.commit();
  try {
    await Promise.all([request, transaction.done]);
    return true;
  } catch (error) {
    if (error instanceof DOMException && error.name === "ConstraintError") return false;
    throw error;
  }
}

/** If a power loss undoes this, the next update of the key repeats it. */
async function eraseRevisions(database: Database, revisions: Revision[]): Promise<void> {
  if (revisions.length === 0) return;
  const transaction = database.transaction(STORE_NAME, "readwrite", { durability: "relaxed" });
  const requests = revisions.map(({ number }) => transaction.store.put({ number }));
  transaction.commit();
  await Promise.all([...requests, transaction.done]);
}

async function accessDatabase<T>(operation: Operation<T>): Promise<T> {
  const finished = new AbortController();
  const rejectAfterTimeout = async () => {
    for (let tick = 0; tick < TIMEOUT_TICK_COUNT && !finished.signal.aborted; tick++) {
      await sleep(TIMEOUT_TICK_MS, finished.signal);
    }
    throw new StorageError("the access to the device state has timed out");
  };
  const runAttempt = () => runOperation(operation, finished.signal);
  try {
    // WebKit aborts the transactions of a page that it suspends, hence the second attempt.
    return await Promise.race([runAttempt().catch(runAttempt), rejectAfterTimeout()]);
  } finally {
    finished.abort();
  }
}

async function runOperation<T>(operation: Operation<T>, signal: AbortSignal): Promise<T> {
  let database: Database | undefined;
  try {
    // A browser may close a long-lived connection while the page is suspended.
    database = await openDB<Schema>(DATABASE_NAME, 1, {
      upgrade: (newDatabase) => {
        newDatabase.createObjectStore(STORE_NAME, { keyPath: "number" }).createIndex("key", "key");
      },
    });
    return await operation(database, signal);
  } catch (error) {
    throw new StorageError("cannot access the device state", { cause: error });
  } finally {
    database?.close();
  }
}
