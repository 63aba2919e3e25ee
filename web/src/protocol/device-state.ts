/** What a device stores between frames, in the format of `ruvera.protocol.device_state`. */

import * as z from "zod/mini";
import { equalBytes } from "../bytes.ts";
import { MemberSignature } from "../election/cluster.ts";
import { Receipt } from "../election/receipt.ts";
import {
  Bytes,
  Bytes32,
  decodeMessage,
  defineRecord,
  encodeMessage,
  Index,
} from "../serialization.ts";
import { ArrivalToken, Deal, Join, Positions } from "./frames.ts";
import { Cluster } from "./roster.ts";

const DEVICE_STATE_VERSION = 1;

/** A set that a threshold of members confirmed. `signatures` is written empty and never read. */
const CertifiedSet = defineRecord({
  tag: z.literal("certificate"),
  clusterId: Bytes32,
  positions: Positions,
  signatures: z.array(MemberSignature),
});

/** The device's part in the one cluster that it dealt in with its current join. */
const Seat = defineRecord({
  cluster: Cluster,
  position: Index,
  pairSecrets: z.array(Bytes32),
  deal: Deal,
  confirmedPositions: z.nullable(Positions),
  partialSum: Bytes,
  certifiedSet: z.nullable(CertifiedSet),
  hasReleased: z.boolean(),
  hasDissolved: z.boolean(),
});
export type Seat = z.output<typeof Seat>;

/** One join and its secrets. They lack the sealed share, so they do not reveal the choice. */
const Attempt = defineRecord({
  join: Join,
  signingSeed: Bytes32,
  exchangeSeed: Bytes,
  remainders: Bytes,
  seat: z.nullable(Seat),
});
export type Attempt = z.output<typeof Attempt>;

/** Unlike the Python state it has no `choice`: a browser cannot erase what it wrote to disk. */
const DeviceState = z.object({
  version: Index,
  manifest_digest: Bytes32,
  voter_index: Index,
  attempt_count: Index,
  is_exposed: z.boolean(),
  cast_digests: z.array(Bytes32),
  attempt: z.nullable(Attempt),
  receipt: z.nullable(Receipt),
  arrival_token: z.nullish(ArrivalToken),
});
export type DeviceState = z.output<typeof DeviceState>;

export function encodeDeviceState(state: DeviceState): Uint8Array {
  return encodeMessage(DeviceState, state);
}

/** Decodes `data`, or returns the initial state if it is null. */
export function loadDeviceState(
  data: Uint8Array | null,
  manifestDigest: Uint8Array,
  voterIndex: number,
): DeviceState {
  if (!data) {
    return {
      version: DEVICE_STATE_VERSION,
      manifest_digest: manifestDigest,
      voter_index: voterIndex,
      attempt_count: 0,
      is_exposed: false,
      cast_digests: [],
      attempt: null,
      receipt: null,
    };
  }
  const state = decodeMessage(DeviceState, data, "device state");
  if (state.version !== DEVICE_STATE_VERSION) {
    throw new Error(`device state has version ${state.version}, expected ${DEVICE_STATE_VERSION}`);
  }
  if (!equalBytes(state.manifest_digest, manifestDigest) || state.voter_index !== voterIndex) {
    throw new Error("device state belongs to another election or voter");
  }
  return state;
}
