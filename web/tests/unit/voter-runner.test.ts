/** Which ballot a receipt is attributed to, when it arrives after the cast's deadline. */

import "fake-indexeddb/auto";
import { deleteDB } from "idb";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { ServerRotation } from "../../src/client/failover.ts";
import { Lookup } from "../../src/client/lookup.ts";
import { DATABASE_NAME } from "../../src/client/row-log.ts";
import { StateStore } from "../../src/client/state-store.ts";
import { decodeDeviceState, encodeDeviceState } from "../../src/protocol/device-state.ts";
import { decodeServerFrame } from "../../src/protocol/frames.ts";
import { minimizeStates, VoterRunner } from "../../src/worker/voter-runner.ts";
import { credential, getDeviceVector, manifest } from "../support/vectors.ts";

vi.mock("../../src/client/fan-out.ts", () => ({ iterateReplies: () => [] }));

const CAST_ID = "stored cast";
const { state: countedState, frame } = getDeviceVector("receipt");
const counted = decodeServerFrame(frame);
if (counted.tag !== "counted") throw new Error(`expected a counted frame, got ${counted.tag}`);
const { receipt } = counted;
let lastLockTask: Promise<unknown> = Promise.resolve();

beforeEach(() => {
  const request = (_name: string, ...parameters: unknown[]) =>
    (lastLockTask = lastLockTask.then(() => (parameters.at(-1) as (lock: object) => unknown)({})));
  vi.stubGlobal("navigator", { locks: { request } });
});
afterEach(async () => {
  await lastLockTask;
  await deleteDB(DATABASE_NAME);
});

function createRunner(tabCastId?: string, latestCastId: string | null = null): VoterRunner {
  const lookup = new Lookup(manifest, new ServerRotation(manifest.servers));
  const runner = new VoterRunner(lookup, credential, vi.fn(), () => Promise.resolve(latestCastId));
  runner.confirmedCastId = tabCastId;
  return runner;
}

/** Returns the runner of a tab whose cast has ended at its deadline. */
async function expireCast(isCounted = true): Promise<VoterRunner> {
  const runner = createRunner(CAST_ID);
  const state = { ...decodeDeviceState(countedState), cast_id: CAST_ID };
  if (!isCounted) state.cast_digests = [new Uint8Array(16)];
  const store = new StateStore(runner.storageKey);
  await store.claim();
  await store.save(encodeDeviceState(state));
  expect(await runner.resume()).toEqual({ kind: "failure", reason: "no_receipt" });
  return runner;
}

test.for([
  { isCounted: true, kind: "saved" },
  { isCounted: false, kind: "other_ballot" },
])("K751: the tab that cast shows $kind", async ({ isCounted, kind }) => {
  const runner = await expireCast(isCounted);
  expect(await runner.resume(receipt)).toMatchObject({ kind });
});

test.for([
  { tabCastId: CAST_ID, latestCastId: null, kind: "saved" },
  { tabCastId: undefined, latestCastId: CAST_ID, kind: "saved" },
  { tabCastId: undefined, latestCastId: "waiting cast", kind: "already_voted" },
  { tabCastId: undefined, latestCastId: null, kind: "already_voted" },
  { tabCastId: "waiting cast", latestCastId: CAST_ID, kind: "already_voted" },
])("K751: a later page load attributes the receipt: %o", async (parameters) => {
  await expireCast();
  const runner = createRunner(parameters.tabCastId, parameters.latestCastId);
  expect(await runner.resume(receipt)).toMatchObject({ kind: parameters.kind });
});

test("K751: the tab that cast shows saved after another tab has deleted the state", async () => {
  const runner = await expireCast();
  await createRunner().resume(receipt);
  await lastLockTask;
  expect(await new StateStore(runner.storageKey).read()).toBeNull();
  expect(await runner.resume(receipt)).toMatchObject({ kind: "saved" });
});

test("a cleared device attributes the receipt to no cast", async () => {
  await expireCast();
  await minimizeStates();
  expect(await createRunner(CAST_ID).resume(receipt)).toMatchObject({ kind: "already_voted" });
});
