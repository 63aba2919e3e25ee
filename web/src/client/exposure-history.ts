/** The sums of a member that this browser took part in, but that the current state omits. */

import { bytesToHex, concatBytes, equalBytes } from "../bytes.ts";
import { hashFields } from "../crypto/hashing.ts";
import type { Credential } from "../election/credentials.ts";
import {
  createDeviceState,
  decodeDeviceState,
  type DeviceState,
  encodeDeviceState,
  isDamagedState,
  loadDeviceState,
  minimizeDeviceState,
} from "../protocol/device-state.ts";
import { listStateKeys, StateStore, SUM_COUNT_KEY_PREFIX } from "./state-store.ts";

const MAX_STORED_SUM_COUNT = 255;

/** Each code has its own state, here under `stateKey`, and a receipt deletes that state. */
export class ExposureHistory {
  constructor(
    private readonly manifestDigest: Uint8Array,
    private readonly credential: Credential,
    private readonly stateKey: string,
  ) {}

  /** Returns the state `data` with what replaced codes and deleted states have done. */
  async restoreExposureCount(data: Uint8Array | null): Promise<Uint8Array | null> {
    const marker = this.#getMemberMarker(this.stateKey);
    if (!(await marker.isClaimed())) await marker.claim();
    const state = data
      ? loadDeviceState(data, this.manifestDigest, this.credential)
      : createDeviceState(this.manifestDigest, this.credential.voterIndex);
    if (state.attempt || state.receipt) return data;
    const otherKeys = (await listStateKeys()).filter(
      (key) => key !== this.stateKey && key.startsWith(bytesToHex(this.manifestDigest)),
    );
    const otherStates = await Promise.all(otherKeys.map((key) => this.#readMemberState(key)));
    // A state is deleted only after its count is stored, so the count must be read second.
    const record = await getSumCountStore(state).read();
    state.exposure_count = Math.max(state.exposure_count, decodeSumCount(record));
    state.began_in_time ||= record !== null;
    for (const other of otherStates.filter((item) => item !== null)) {
      state.exposure_count = Math.max(state.exposure_count, countSums(other));
      state.began_in_time ||= other.began_in_time;
      state.is_exclusive ||= other.is_exclusive;
      state.deposit_count = Math.max(state.deposit_count, other.deposit_count);
    }
    return encodeDeviceState(state);
  }

  /** Returns the state under `key` if it is this member's, or a substitute for a damaged one. */
  async #readMemberState(key: string): Promise<DeviceState | null> {
    const data = await new StateStore(key).read();
    if (!data) return null;
    if (isDamagedState(data)) {
      if (!(await this.#getMemberMarker(key).isClaimed())) return null;
      const state = createDeviceState(this.manifestDigest, this.credential.voterIndex);
      return { ...state, exposure_count: 1 };
    }
    try {
      return loadDeviceState(data, this.manifestDigest, this.credential);
    } catch {
      return null; // The state is another member's.
    }
  }

  /** Returns the row whose existence shows that `stateKey` is this member's, even if damaged. */
  #getMemberMarker(stateKey: string): StateStore {
    const keyBytes = new TextEncoder().encode(stateKey);
    const tag = hashFields("state-member-key", this.credential.voterIndex, keyBytes);
    return new StateStore(SUM_COUNT_KEY_PREFIX + bytesToHex(tag));
  }
}

/**
 * Reduces the state under `key` to what an uncounted member needs. The caller holds its lock.
 *
 * The sum count of a state with a receipt stays, since a recovery may drop its ballot.
 */
export async function minimizeState(key: string): Promise<void> {
  const store = new StateStore(key);
  const data = await store.read();
  if (data && isDamagedState(data)) return;
  if (data) await saveSumCount(decodeDeviceState(data));
  await store.shrink(minimizeDeviceState);
}

async function saveSumCount(state: DeviceState): Promise<void> {
  if (!state.receipt) return;
  const digest = hashFields("sum-count-receipt", state.receipt.entry.payload);
  const store = getSumCountStore(state);
  const record = (await store.claim())?.data ?? null;
  if (record && equalBytes(record.subarray(1), digest)) return;
  const sumCount = Math.max(countSums(state), decodeSumCount(record));
  await store.save(concatBytes(Uint8Array.of(Math.min(sumCount, MAX_STORED_SUM_COUNT)), digest));
}

/** Returns the row with a count and a digest of the last receipt, for all of the member's codes. */
function getSumCountStore(state: DeviceState): StateStore {
  const tag = hashFields("sum-count-key", state.voter_index, state.manifest_digest);
  return new StateStore(SUM_COUNT_KEY_PREFIX + bytesToHex(tag));
}

function decodeSumCount(record: Uint8Array | null): number {
  return record ? (record[0] ?? 1) : 0;
}

/** Includes the sum of an unresolved seat or of a receipt. */
function countSums(state: DeviceState): number {
  return state.exposure_count + Number(Boolean(state.attempt?.seat ?? state.receipt));
}
