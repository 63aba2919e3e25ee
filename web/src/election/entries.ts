/** The ledger entries that a device reads. Fields that it ignores are not validated. */

import * as z from "zod/mini";
import { VerificationError } from "../errors.ts";
import {
  Bytes,
  Bytes32,
  decodeMessage,
  defineRecord,
  defineRecordPrefix,
  Index,
} from "../serialization.ts";
import { DissolveProof } from "./cluster.ts";

const ENTRY_VERSION = 5;

const Subtotal = defineRecordPrefix({
  clusterId: Bytes32,
  voterIndexes: z.array(Index),
  commitmentDigests: Bytes,
});

// A ledger of version 4 may hold entries that omit trailing fields.
const Entry = z.union([
  defineRecordPrefix({ tag: z.literal("recovered") }),
  defineRecordPrefix({
    tag: z.literal("election_opened"),
    electionKey: Bytes,
    statements: z.optional(z.unknown()),
    trusteeSignatures: z._default(z.array(defineRecord({ trustee: Index, signature: Bytes })), []),
  }),
  defineRecordPrefix({ tag: z.literal("subtotal_committed"), subtotal: Subtotal }),
  defineRecordPrefix({
    tag: z.literal("cluster_aborted"),
    clusterId: Bytes32,
    dissolveProof: z._default(z.nullable(DissolveProof), null),
    absentVoters: z._default(z.array(Index), []),
  }),
  defineRecordPrefix({
    tag: z.literal("deposits_recorded"),
    deposits: z.array(
      defineRecord({
        voterIndex: Index,
        grantedKey: Bytes,
        isExclusive: z.boolean(),
        digest: Bytes32,
      }),
    ),
  }),
  defineRecordPrefix({ tag: z.literal("grace_started"), closesAtMs: z.int() }),
  defineRecordPrefix({ tag: z.literal("grace_ended") }),
  defineRecordPrefix({ tag: z.literal("election_closed") }),
  defineRecordPrefix({ tag: z.literal("election_cancelled") }),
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

const Verdict = defineRecordPrefix({
  rejection: z.nullable(z.string()),
  unreservedVoters: z.unknown(),
  isDissolved: z.unknown(),
  conflicts: z.optional(
    z.array(defineRecord({ voterIndex: Index, reason: z.string(), reference: Bytes })),
  ),
});

export function decodeVerdict(data: Uint8Array): z.output<typeof Verdict> {
  return decodeMessage(Verdict, data, "verdict");
}
