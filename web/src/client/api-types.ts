/** The fields that the pages read of the HTTP API's responses and of the certificate. */

import * as z from "zod/mini";
import { Index } from "../serialization.ts";

const Region = z.object({
  name: z.string(),
  servers: z.array(
    z.object({
      name: z.string(),
      is_live: z.boolean(),
      is_certificate_expired: z.boolean(),
      certificate_defect: z.optional(z.nullable(z.string())),
      is_certificate_not_yet_valid: z.optional(z.boolean()),
    }),
  ),
});
export type Region = z.output<typeof Region>;

const Paper = z.object({
  status: z.enum(["awaited", "public", "encrypted", "too_few", "waived"]),
  voter_count: Index,
  ballot_count: Index,
});
export type Paper = z.output<typeof Paper>;

/** The fields that /v1/status and the certificate share. */
const Conduct = z.object({
  closes_at_s: z.number(),
  grace_ended_at_s: z.nullable(z.number()),
  max_grace_end_s: z.optional(z.nullable(z.number())),
  grace_ballot_count: z.nullable(Index),
  is_officer_waived: z.boolean(),
  amendment_counts: z.record(z.string(), Index),
  paper: z.nullish(Paper),
});
export type Conduct = z.output<typeof Conduct>;

const Deposits = z.object({
  waiting_count: Index,
  needs_more_ballots: z.boolean(),
  awaited_trustees: z.array(z.string()),
  uncounted_count: z.optional(Index),
  is_abandoned: z.optional(z.boolean()),
});
export type Deposits = z.output<typeof Deposits>;

export const Status = z.extend(Conduct, {
  manifest_digest: z.string(),
  election_time_s: z.number(),
  phase: z.nullable(z.enum(["key_generation", "open", "closed", "decrypted", "cancelled"])),
  period: z.nullable(z.enum(["before_opening", "open", "grace", "closed"])),
  remaining_grace_s: z.nullable(z.number()),
  electorate_size: z.nullable(Index),
  recovery_count: z.nullable(Index),
  rollback_count: z.nullable(Index),
  ledger_size: z.nullable(Index),
  queued_device_count: Index,
  has_quorum: z.boolean(),
  regions: z.array(Region),
  blocker_details: z.array(
    z.object({ code: z.string(), required_server_count: z.nullable(Index) }),
  ),
  refresh_after_s: z.number(),
  deposits: z.nullish(Deposits),
  awaited_key_trustees: z.optional(z.array(z.string())),
});
export type Status = z.output<typeof Status>;

export const Turnout = z.object({
  ballot_count: Index,
  samples: z.array(z.object({ time_s: z.number(), ballot_count: Index })),
});
export type Turnout = z.output<typeof Turnout>;

const QuestionResult = z.object({
  counts: z.array(Index),
  quorum_ballot_count: Index,
  outcome: z.object({
    decision: z.enum(["passed", "rejected", "decided", "tied", "no_winner", "no_quorum"]),
    winning_options: z.array(Index),
    tied_options: z.array(Index),
  }),
  deciding_figure: z.object({
    options: z.array(Index),
    count: Index,
    vote_count: Index,
    is_tie: z.boolean(),
    required_count: Index,
  }),
});
export type QuestionResult = z.output<typeof QuestionResult>;

export const Result = z.object({
  // The certificate has the rollbacks, the uncounted deposits and `paper` beside its result.
  rollback_count: z.optional(Index),
  uncounted_deposit_count: z.optional(Index),
  paper: z.nullish(Paper),
  ballot_count: z.optional(Index),
  manifest_digest: z.string(),
  member_count: Index,
  questions: z.array(QuestionResult),
});
export type Result = z.output<typeof Result>;

export const Certificate = z.extend(Conduct, {
  result: Result,
  recoveries: z.array(z.unknown()),
  rollbacks: z.array(z.unknown()),
  uncounted_deposits: z._default(z.array(z.unknown()), []),
});
export type Certificate = z.output<typeof Certificate>;

export const DecisionStatus = z.object({ cancellation_reason: z.nullable(z.string()) });

export const CancellationCertificate = z.object({
  manifest_digest: z.string(),
  cancellation_reason: z.string(),
});
export type CancellationCertificate = z.output<typeof CancellationCertificate>;
