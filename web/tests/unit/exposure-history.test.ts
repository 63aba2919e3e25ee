import "fake-indexeddb/auto";
import { deleteDB, openDB } from "idb";
import { afterEach, expect, test } from "vitest";
import { bytesToHex } from "../../src/bytes.ts";
import { ExposureHistory } from "../../src/client/exposure-history.ts";
import { StateStore, SUM_COUNT_KEY_PREFIX } from "../../src/client/state-store.ts";
import { hashFields } from "../../src/crypto/hashing.ts";
import { loadDeviceState } from "../../src/protocol/device-state.ts";
import { credential, getDeviceVector, manifest } from "../support/vectors.ts";

const KEY_PREFIX = bytesToHex(manifest.digest);

afterEach(() => deleteDB("ruvera"));

async function saveOtherState(data: Uint8Array): Promise<void> {
  const store = new StateStore(`${KEY_PREFIX}/other`);
  await store.claim();
  await store.save(data);
}

async function getExposureCount(): Promise<number | null> {
  const history = new ExposureHistory(manifest.digest, credential, `${KEY_PREFIX}/own`);
  const data = await history.restoreExposureCount(null);
  return data && (await loadDeviceState(data, manifest.digest, credential)).exposure_count;
}

test("a replaced code's unresolved seat counts as an exposure", async () => {
  await saveOtherState(getDeviceVector("proposal").state);
  expect(await getExposureCount()).toBe(1);
});

test("a damaged state under another code exposes nobody else", async () => {
  await saveOtherState(Uint8Array.of(1));
  expect(await getExposureCount()).toBe(0);
});

test("a damaged sum count yields the strictest exposure count", async () => {
  await getExposureCount(); // Creates the database.
  const tag = hashFields("sum-count-key", credential.voterIndex, manifest.digest);
  const state = { data: Uint8Array.of(0), copy: Uint8Array.of(1) };
  const database = await openDB("ruvera");
  await database.put("devices", { state }, SUM_COUNT_KEY_PREFIX + bytesToHex(tag));
  database.close();
  expect(await getExposureCount()).toBe(2);
});
