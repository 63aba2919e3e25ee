import "fake-indexeddb/auto";
import { deleteDB } from "idb";
import { afterEach, expect, test, vi } from "vitest";
import { bytesToHex } from "../../src/bytes.ts";
import { ExposureHistory } from "../../src/client/exposure-history.ts";
import { DATABASE_NAME, StorageError, updateRow } from "../../src/client/row-log.ts";
import { listStateKeys, StateStore, SUM_COUNT_KEY_PREFIX } from "../../src/client/state-store.ts";
import { hashFields } from "../../src/crypto/hashing.ts";
import {
  createDeviceState,
  encodeDeviceState,
  loadDeviceState,
} from "../../src/protocol/device-state.ts";
import { Device } from "../../src/protocol/device.ts";
import { minimizeStates } from "../../src/worker/voter-runner.ts";
import { credential, election, getDeviceVector, manifest } from "../support/vectors.ts";

const KEY_PREFIX = bytesToHex(manifest.digest);

afterEach(async () => {
  vi.restoreAllMocks();
  vi.unstubAllGlobals();
  await deleteDB(DATABASE_NAME);
});

async function saveOtherState(data: Uint8Array): Promise<void> {
  const store = new StateStore(`${KEY_PREFIX}/other`);
  await store.claim();
  await store.save(data);
}

async function restoreState() {
  const history = new ExposureHistory(manifest.digest, credential, `${KEY_PREFIX}/own`);
  const data = await history.restoreExposureCount(null);
  return data && loadDeviceState(data, manifest.digest, credential);
}

async function getExposureCount(): Promise<number | undefined> {
  return (await restoreState())?.exposure_count;
}

test.for([0, 1])("a timely beginning applies to no other member (offset %i)", async (offset) => {
  const state = createDeviceState(manifest.digest, credential.voterIndex + offset);
  await saveOtherState(encodeDeviceState({ ...state, began_in_time: true, began_at_s: 7 }));
  expect(await restoreState()).toMatchObject({
    began_in_time: offset === 0,
    began_at_s: null,
  });
});

test("a replaced code's unresolved seat counts as an exposure", async () => {
  await saveOtherState(getDeviceVector("proposal").state);
  expect(await getExposureCount()).toBe(1);
});

test("a replaced code's exclusive deposit still forbids a deal", async () => {
  const state = createDeviceState(manifest.digest, credential.voterIndex);
  await saveOtherState(encodeDeviceState({ ...state, is_exclusive: true, deposit_count: 1 }));
  expect(await restoreState()).toMatchObject({ is_exclusive: true, deposit_count: 1 });
});

test("a damaged state under another code exposes nobody else", async () => {
  await saveOtherState(Uint8Array.of(1));
  expect(await getExposureCount()).toBe(0);
});

test("a damaged sum count counts as an exposure", async () => {
  const tag = hashFields("sum-count-key", credential.voterIndex, manifest.digest);
  const state = { data: Uint8Array.of(0), copy: Uint8Array.of(1) };
  await updateRow(SUM_COUNT_KEY_PREFIX + bytesToHex(tag), () => ({ state }));
  expect(await getExposureCount()).toBe(1);
});

test("a replaced code's damaged state counts as an exposure", async () => {
  const history = new ExposureHistory(manifest.digest, credential, `${KEY_PREFIX}/other`);
  await history.restoreExposureCount(null);
  await saveOtherState(Uint8Array.of(1));
  expect(await getExposureCount()).toBe(1);
});

test("a failed read of a replaced code's state does not reset the exposure count", async () => {
  await saveOtherState(getDeviceVector("proposal").state);
  // eslint-disable-next-line @typescript-eslint/unbound-method
  const { getAll } = IDBIndex.prototype;
  vi.spyOn(IDBIndex.prototype, "getAll").mockImplementation(function (this: IDBIndex, key) {
    if (key === `${KEY_PREFIX}/other`) throw new DOMException("read failed", "UnknownError");
    return getAll.call(this, key);
  });
  await expect(getExposureCount()).rejects.toThrow(StorageError);
});

test("clearing the state of a tab that closed at its receipt keeps the sum", async () => {
  const { frame, state } = getDeviceVector("receipt");
  const device = new Device({ ...manifest, faultLimit: 0 }, credential, election);
  device.load(state);
  device.resume();
  await saveOtherState((await device.handleFrame(frame)).state ?? state);
  const request = (_key: string, _options: object, task: (lock: object) => unknown) => task({});
  vi.stubGlobal("navigator", { locks: { request } });
  await minimizeStates();
  expect(await listStateKeys()).toEqual([]);
  expect((await restoreState())?.began_in_time).toBe(true);
  expect(await getExposureCount()).toBe(1);
});
