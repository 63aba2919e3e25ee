/** The ledger entries that a device reads. Fields that it ignores are not validated. */

import * as z from "zod/mini";
import { VerificationError } from "../errors.ts";
import { Bytes, Bytes32, decodeMessage, defineRecord, Index } from "../serialization.ts";
import { DissolveProof } from "./cluster.ts";

const ENTRY_VERSION = 1;

const Subtotal = defineRecord({
  clusterId: Bytes32,
  voterIndexes: z.array(Index),
  commitmentDigests: Bytes,
  ciphertexts: z.unknown(),
  draftDigest: z.unknown(),
});

const Entry = z.union([
  defineRecord({ tag: z.literal("election_opened"), electionKey: Bytes }),
  defineRecord({
    tag: z.literal("subtotal_committed"),
    subtotal: Subtotal,
    holders: z.unknown(),
    attestations: z.unknown(),
    wallTimeS: z.unknown(),
  }),
  defineRecord({
    tag: z.literal("cluster_aborted"),
    clusterId: Bytes32,
    dissolveProof: z.nullable(DissolveProof),
    absentVoters: z.unknown(),
    reportedVoters: z.unknown(),
  }),
  defineRecord({ tag: z.literal("election_closed"), statements: z.unknown() }),
]);
export type Entry = z.output<typeof Entry>;

export function decodeEntry(payload: Uint8Array): Entry {
  if (payload[0] !== ENTRY_VERSION) {
    throw new VerificationError(
      `unsupported ledger entry version ${String(payload[0])}; expected ${ENTRY_VERSION}`,
    );
  }
  return decodeMessage(Entry, payload.subarray(1), "ledger entry");
}

const Verdict = defineRecord({
  rejection: z.nullable(z.string()),
  unreservedVoters: z.unknown(),
  isDissolved: z.unknown(),
});

export function decodeVerdict(data: Uint8Array): z.output<typeof Verdict> {
  return decodeMessage(Verdict, data, "verdict");
}
