/** The frames of `ruvera.protocol.frames`, one binary WebSocket message each. */

import * as z from "zod/mini";
import { Amended } from "../election/amendments.ts";
import { ProvenEntry } from "../election/checkpoint.ts";
import { defineMemberArray, MemberSignature, RosterKeys } from "../election/cluster.ts";
import { MAX_CLUSTER_SIZE } from "../election/limits.ts";
import { Receipt } from "../election/receipt.ts";
import { VerificationError } from "../errors.ts";
import {
  Bytes,
  Bytes32,
  decodeMessage,
  defineRecord,
  encodeMessage,
  Index,
  Signature,
} from "../serialization.ts";

export const PROTOCOL_VERSION = 7;
export const DEFAULT_NEXT_FRAME_MS = 1250;
const MAX_SERVER_FRAME_BYTES = 1024 * 1024;

const Position = z.int().check(z.gte(1), z.lte(MAX_CLUSTER_SIZE));
export const Positions = defineMemberArray(Position);
const DelayMs = Index.check(z.lte(60_000));

function defineClusterFrame<Tag extends string, Shape extends Record<string, z.ZodMiniType>>(
  tag: Tag,
  shape: Shape,
) {
  return defineRecord({ tag: z.literal(tag), clusterId: Bytes32, ...shape });
}

const JoinHeader = defineRecord({
  voterIndex: Index,
  attempt: Index,
  signingKey: Bytes32,
  exchangeKey: Bytes32,
  exposureCount: Index,
  ballotDigest: Bytes32,
  signature: Signature,
});
export type JoinHeader = z.output<typeof JoinHeader>;

const SealedBallot = defineRecord({
  commitment: Bytes,
  validityProof: Bytes,
  sealedPad: Bytes,
  padProof: Bytes,
});

export const Join = defineRecord({ header: JoinHeader, ballot: SealedBallot });

const Roster = defineRecord({
  tag: z.literal("roster"),
  nonce: Bytes32,
  members: defineMemberArray(defineRecord({ header: JoinHeader, voterKey: Bytes32 })),
  rollProof: Bytes,
  grants: defineMemberArray(Amended),
  reserveProof: Bytes,
});
export type Roster = z.output<typeof Roster>;

const Proposal = defineClusterFrame("proposal", {
  positions: Positions,
  shares: Bytes,
  commitments: Bytes,
});
export type Proposal = z.output<typeof Proposal>;

export const MemberSignatures = defineMemberArray(MemberSignature);

const Certificate = defineClusterFrame("certificate", {
  positions: Positions,
  signatures: MemberSignatures,
  macs: Bytes,
  permits: Bytes,
});
export type Certificate = z.output<typeof Certificate>;

const Excluded = defineClusterFrame("excluded", {
  entry: ProvenEntry,
  certificate: z.nullable(Certificate),
});
export type Excluded = z.output<typeof Excluded>;

const RefusalReason = z.enum([
  "unsupported_version",
  "wrong_election",
  "malformed_frame",
  "wrong_code",
  "postal",
  "cancelled",
  "invalid_ballot",
  "not_open",
  "closed",
  "too_late",
]);
export type RefusalReason = z.output<typeof RefusalReason>;

const Period = z.enum(["before_opening", "open", "grace", "closed"]);
export type Period = z.output<typeof Period>;

const WaitReason = z.enum(["idle", "queued", "lobby", "cluster", "outage", "set"]);
export type WaitReason = z.output<typeof WaitReason>;

const Welcome = defineRecord({
  tag: z.literal("welcome"),
  nextFrameMs: DelayMs,
  period: Period,
  timeUntilCloseMs: z.int(),
  voterKey: z.nullable(Bytes32),
  rollProof: Bytes,
  grants: defineMemberArray(Amended),
  extension: z.nullable(Amended),
  openingEntry: z.nullable(ProvenEntry),
  graceEntry: z.nullable(ProvenEntry),
  receipt: z.nullable(Receipt),
  busyNextFrameMs: DelayMs,
  depositEntry: z.nullable(ProvenEntry),
  reserveCertificate: Bytes,
});
export type Welcome = z.output<typeof Welcome>;

const Refused = defineRecord({
  tag: z.literal("refused"),
  reason: RefusalReason,
  entry: z.nullable(ProvenEntry),
});
export type Refused = z.output<typeof Refused>;

const ListedDeposit = defineRecord({ digest: Bytes32, ageMs: Index });
export type ListedDeposit = z.output<typeof ListedDeposit>;

const Deposited = defineRecord({ tag: z.literal("deposited"), entry: ProvenEntry, ageMs: Index });
export type Deposited = z.output<typeof Deposited>;

const DepositRequest = defineRecord({
  tag: z.literal("deposit_request"),
  isExclusive: z.boolean(),
  listedDeposit: z.nullable(ListedDeposit),
});
export type DepositRequest = z.output<typeof DepositRequest>;

export const ServerFrame = z.union([
  defineRecord({
    tag: z.literal("waiting"),
    nextFrameMs: DelayMs,
    isReplyRequired: z.boolean(),
    reason: WaitReason,
    defaultNextFrameMs: DelayMs,
  }),
  Welcome,
  Roster,
  Proposal,
  Certificate,
  defineRecord({ tag: z.literal("counted"), receipt: Receipt }),
  defineClusterFrame("poll", {}),
  defineClusterFrame("dissolve_request", {}),
  Excluded,
  Refused,
  defineRecord({ tag: z.literal("retry_after"), delayMs: DelayMs, serverIndex: z.nullable(Index) }),
  defineRecord({ tag: z.literal("decline_request"), keys: RosterKeys }),
  DepositRequest,
  Deposited,
  defineRecord({ tag: z.literal("reserve_certified"), certificate: Bytes }),
  defineRecord({ tag: z.literal("overload_proven"), joinKeys: Bytes, proof: Bytes }),
]);
export type ServerFrame = z.output<typeof ServerFrame>;
export type ClusterRequest = Extract<ServerFrame, { clusterId: Uint8Array }>;

export const Deal = defineClusterFrame("deal", {
  commitments: Bytes,
  shares: Bytes,
  signature: Signature,
});
export type Deal = z.output<typeof Deal>;

export const Deposit = defineRecord({
  tag: z.literal("deposit"),
  public: defineRecord({
    join: Join,
    isExclusive: z.boolean(),
    commitments: Bytes,
    ephemeralKey: Bytes,
    ephemeralProof: Bytes,
    shareDigests: Bytes,
    signature: Signature,
  }),
  shares: Bytes,
});
export type Deposit = z.output<typeof Deposit>;

const DeviceFrame = z.union([
  defineRecord({
    tag: z.literal("open"),
    version: Index,
    manifestDigest: Bytes32,
    voterIndex: Index,
    voterKey: Bytes32,
    hasElectionKey: z.boolean(),
  }),
  defineRecord({
    tag: z.literal("hello"),
    version: Index,
    manifestDigest: Bytes32,
    join: Join,
    clusterId: z.nullable(Bytes32),
    responseTimeMs: Index,
    earlierWaitMs: Index,
    seatedMs: Index,
    gatewaySignature: Bytes,
    depositKind: z.nullable(z.enum(["exclusive", "fallback"])),
    depositDigests: z.array(Bytes32),
    needsReserveCertificate: z.boolean(),
  }),
  Deal,
  Deposit,
  defineClusterFrame("confirm", { signature: Signature, macs: Bytes }),
  defineClusterFrame("release", { partialSum: Bytes }),
  defineClusterFrame("complaint", {}),
  defineClusterFrame("progress", {
    memberCount: Position,
    confirmation: z.nullable(Signature),
    hasReleased: z.boolean(),
    certificateSignatures: MemberSignatures,
  }),
  defineClusterFrame("dissolve", { keys: RosterKeys, signature: MemberSignature }),
  defineRecord({ tag: z.literal("present") }),
]);
export type DeviceFrame = z.output<typeof DeviceFrame>;

const SCHEMAS_BY_TAG = new Map<unknown, z.ZodMiniType<ServerFrame>>(
  ServerFrame.def.options.map((schema) => [schema.shape.tag.def.values[0], schema]),
);
/** Equals ServerFrame, but a union would parse the frame with every earlier schema too. */
const TaggedServerFrame = z.pipe(
  z.array(z.unknown()),
  z.transform((fields) => (SCHEMAS_BY_TAG.get(fields[0]) ?? ServerFrame).parse(fields)),
);

export function decodeServerFrame(data: Uint8Array): ServerFrame {
  if (data.length > MAX_SERVER_FRAME_BYTES) {
    throw new VerificationError(
      `server frame has ${data.length} bytes, expected at most ${MAX_SERVER_FRAME_BYTES}`,
    );
  }
  return decodeMessage(TaggedServerFrame, data, "server frame");
}

export function encodeDeviceFrame(frame: DeviceFrame): Uint8Array {
  return encodeMessage(DeviceFrame, frame);
}
