/** What a device stores between frames, in the format of `ruvera.protocol.device_state`. */

import * as z from "zod/mini";
import { concatBytes, equalBytes, randomBytes } from "../bytes.ts";
import { decryptOnce, encryptOnce } from "../crypto/channel.ts";
import { hashFields } from "../crypto/hashing.ts";
import type { Credential } from "../election/credentials.ts";
import { Receipt } from "../election/receipt.ts";
import {
  Bytes,
  Bytes32,
  decodeMessage,
  defineRecord,
  encodeMessage,
  Index,
} from "../serialization.ts";
import { Deal, Deposit, Join, MemberSignatures, Positions } from "./frames.ts";
import { PairKeys } from "./pair-keys.ts";
import { Cluster } from "./roster.ts";

const DEVICE_STATE_VERSION = 3;
const SALT_SIZE = 16;

/** The device's part in the one cluster that it dealt in with its current join. */
const Seat = defineRecord({
  cluster: Cluster,
  position: Index,
  pairKeys: z.array(PairKeys),
  deal: Deal,
  confirmedPositions: z.nullable(Positions),
  partialSum: Bytes,
  certifiedPositions: z.nullable(Positions),
  hasReleased: z.boolean(),
  hasDissolved: z.boolean(),
  // The states of release 0.6.0 end before this field.
  certificateSignatures: z._default(MemberSignatures, []),
});
export type Seat = z.output<typeof Seat>;

/** One join. Until the deal, `encryptedSecrets` holds its X25519 seed and its remainder. */
const Attempt = defineRecord({
  join: Join,
  signingSeed: Bytes32,
  encryptedSecrets: Bytes,
  seat: z.nullable(Seat),
});
export type Attempt = z.output<typeof Attempt>;

/**
 * Unlike the Python state it has no choice: a browser cannot erase what it wrote to disk.
 * `cast_id` instead names the click that confirmed the latest choice, and `cast_digests` the
 * commitments made for it. Both outlast the cast, since its receipt may come days later.
 *
 * `deposit` is that of the current cast, and `deposit_count` counts those of all casts. A device
 * that `is_exclusive` has made such a deposit or has failed to store its state, and never deals.
 * `earlier_deposit` is that of an ended cast. It may be the last copy of a deposit in the ledger.
 * `preceding_deposit_digest` names a deposit that is known to be older than the current cast.
 *
 * `spare_attempt` is a second join of the current cast's choice, which is never in a roster. The
 * deal erases the first join's remainder, so after a reload only this one can become a fallback.
 */
const DeviceState = z.object({
  version: z.literal(DEVICE_STATE_VERSION),
  manifest_digest: Bytes32,
  voter_index: Index,
  attempt_count: Index,
  cast_digests: z.array(Bytes),
  receipt: z.nullable(Receipt),
  exposure_count: Index,
  began_at_s: z.nullable(z.number()),
  cast_at_s: z.nullable(z.number()),
  attempt: z.nullable(Attempt),
  began_in_time: z.boolean(),
  cast_id: z._default(z.nullable(z.string()), null),
  receipt_at_s: z._default(z.nullable(z.number()), null),
  deposit: z._default(z.nullable(Deposit), null),
  deposit_count: z._default(Index, 0),
  is_exclusive: z._default(z.boolean(), false),
  earlier_deposit: z._default(z.nullable(Deposit), null),
  preceding_deposit_digest: z._default(z.nullable(Bytes32), null),
  spare_attempt: z._default(z.nullable(Attempt), null),
});
export type DeviceState = z.output<typeof DeviceState>;

const LaterState = z.object({ version: Index.check(z.gt(DEVICE_STATE_VERSION)) });

function isDecodable(schema: z.ZodMiniType, data: Uint8Array): boolean {
  try {
    decodeMessage(schema, data, "device state");
    return true;
  } catch {
    return false;
  }
}

export function isDamagedState(data: Uint8Array): boolean {
  return !isDecodable(DeviceState, data) && !isDecodable(LaterState, data);
}

/** Returns a random salt and the ciphertext of `plaintext` under the voting code. */
export async function encryptSecrets(
  { stateSecret }: Credential,
  plaintext: Uint8Array,
): Promise<Uint8Array> {
  const salt = randomBytes(SALT_SIZE);
  return concatBytes(
    salt,
    await encryptOnce(hashFields("state-key", stateSecret, salt), plaintext),
  );
}

export function decryptSecrets({ stateSecret }: Credential, data: Uint8Array): Promise<Uint8Array> {
  const key = hashFields("state-key", stateSecret, data.subarray(0, SALT_SIZE));
  return decryptOnce(key, data.subarray(SALT_SIZE));
}

export function encodeDeviceState(state: DeviceState): Uint8Array {
  return encodeMessage(DeviceState, state);
}

export function createDeviceState(manifestDigest: Uint8Array, voterIndex: number): DeviceState {
  return {
    version: DEVICE_STATE_VERSION,
    manifest_digest: manifestDigest,
    voter_index: voterIndex,
    attempt_count: 0,
    exposure_count: 0,
    began_at_s: null,
    cast_at_s: null,
    cast_digests: [],
    attempt: null,
    receipt: null,
    began_in_time: false,
    cast_id: null,
    receipt_at_s: null,
    deposit: null,
    deposit_count: 0,
    is_exclusive: false,
    earlier_deposit: null,
    preceding_deposit_digest: null,
    spare_attempt: null,
  };
}

/** Decodes `data`. A damaged state counts as exposed. */
export function loadDeviceState(
  data: Uint8Array,
  manifestDigest: Uint8Array,
  credential: Credential,
): DeviceState {
  if (isDamagedState(data)) {
    const state = createDeviceState(manifestDigest, credential.voterIndex);
    return { ...state, exposure_count: 1 };
  }
  const stored = decodeDeviceState(data);
  if (
    !equalBytes(stored.manifest_digest, manifestDigest) ||
    stored.voter_index !== credential.voterIndex
  ) {
    throw new Error("device state belongs to another election or voter");
  }
  return stored;
}

/** Erases the stored deposits, once no set can count them or the member clears the device. */
export function eraseDeposits(state: DeviceState): void {
  state.deposit = state.earlier_deposit = null;
}

/**
 * Ends the cast, and erases an undealt attempt. A dealt one must be resolved.
 *
 * The ledger never replaces a deposit, so the oldest one that it may have is kept.
 */
export function eraseCast(state: DeviceState): void {
  state.earlier_deposit ??= state.deposit;
  state.cast_at_s = state.deposit = state.spare_attempt = null;
  if (!state.attempt?.seat) state.attempt = null;
}

/** Decodes the state of any member. */
export function decodeDeviceState(data: Uint8Array): DeviceState {
  return decodeMessage(DeviceState, data, "device state");
}

/** Returns the part of the state `data` that an uncounted member still needs, or null. */
export function minimizeDeviceState(data: Uint8Array): Uint8Array | null {
  const state = decodeDeviceState(data);
  eraseCast(state);
  eraseDeposits(state);
  state.cast_id = null;
  state.cast_digests = [];
  const hasBegun = state.began_in_time || state.began_at_s !== null;
  const hasBallot = state.attempt !== null || state.exposure_count > 0 || state.deposit_count > 0;
  if (state.receipt || (!hasBegun && !hasBallot)) return null;
  return encodeDeviceState(state);
}

/** Returns the state `data` with the record of when the voter began in `source`. */
export function copyBeginTime(source: DeviceState, data: Uint8Array): Uint8Array {
  const state = decodeDeviceState(data);
  state.began_at_s = source.began_at_s;
  state.began_in_time ||= source.began_in_time;
  return encodeDeviceState(state);
}
