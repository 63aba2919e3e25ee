/** The sums of a member that this browser took part in, but that the current state omits. */

import { bytesToHex, concatBytes, equalBytes } from "../bytes.ts";
import { hashFields } from "../crypto/hashing.ts";
import type { Credential } from "../election/credentials.ts";
import { MAX_AUTOMATIC_SUM_COUNT } from "../election/limits.ts";
import {
  createDeviceState,
  type DeviceState,
  encodeDeviceState,
  isDamagedState,
  loadDeviceState,
} from "../protocol/device-state.ts";
import { listStateKeys, StateStore, SUM_COUNT_KEY_PREFIX } from "./state-store.ts";

const MAX_STORED_SUM_COUNT = 255;

/** Each code has its own state, here under `stateKey`, and a receipt deletes that state. */
export class ExposureHistory {
  /** Holds a count and a digest of the last receipt, for all of the member's codes. */
  readonly #sumCountStore: StateStore;

  constructor(
    private readonly manifestDigest: Uint8Array,
    private readonly credential: Credential,
    private readonly stateKey: string,
  ) {
    const tag = hashFields("sum-count-key", credential.voterIndex, manifestDigest);
    this.#sumCountStore = new StateStore(SUM_COUNT_KEY_PREFIX + bytesToHex(tag));
  }

  /** Returns the state `data` with the sums of the member's replaced codes and deleted states. */
  async restoreExposureCount(data: Uint8Array | null): Promise<Uint8Array | null> {
    const state = data
      ? await this.#decodeState(data)
      : createDeviceState(this.manifestDigest, this.credential.voterIndex);
    if (state.attempt || state.receipt) return data;
    const record = await this.#sumCountStore.read();
    const otherKeys = (await listStateKeys()).filter(
      (key) => key !== this.stateKey && key.startsWith(bytesToHex(this.manifestDigest)),
    );
    // Decoding another member's state throws.
    const otherStates = await Promise.all(
      otherKeys.map((key) => this.#readState(key).catch(() => null)),
    );
    state.exposure_count = Math.max(
      state.exposure_count,
      record ? (record[0] ?? MAX_AUTOMATIC_SUM_COUNT) : 0,
      ...otherStates.map((item) => (item ? countSums(item) : 0)),
    );
    return encodeDeviceState(state);
  }

  /** Stores the sum count of a state with a receipt, since a recovery may drop its ballot. */
  async saveSumCount(): Promise<void> {
    const state = await this.#readState(this.stateKey);
    if (!state?.receipt) return;
    const { payload } = state.receipt.entry;
    const digest = hashFields("sum-count-receipt", payload);
    const record = await this.#sumCountStore.claim();
    if (record && equalBytes(record.data.subarray(1), digest)) return;
    const sumCount = Math.min(countSums(state), MAX_STORED_SUM_COUNT);
    await this.#sumCountStore.save(concatBytes(Uint8Array.of(sumCount), digest));
  }

  /** Returns null also for a damaged state, which may be any member's. */
  async #readState(key: string): Promise<DeviceState | null> {
    const data = await new StateStore(key).read();
    return data && !isDamagedState(data) ? this.#decodeState(data) : null;
  }

  #decodeState(data: Uint8Array): Promise<DeviceState> {
    return loadDeviceState(data, this.manifestDigest, this.credential);
  }
}

/** Includes the sum of an unresolved seat or of a receipt. */
function countSums(state: DeviceState): number {
  return state.exposure_count + Number(Boolean(state.attempt?.seat ?? state.receipt));
}
