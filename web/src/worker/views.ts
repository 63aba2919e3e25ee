/** What the worker tells the page to show. */

import { bytesToHex } from "../bytes.ts";
import { StorageError } from "../client/row-log.ts";
import type { CastProgress } from "../client/voter.ts";
import { type CodeDefect, InvalidCodeError } from "../election/credentials.ts";
import { encodeReceipt, type Receipt, type ReceiptDetails } from "../election/receipt.ts";
import type { DepositProof } from "../protocol/depositor.ts";
import type { CastResult, FailureReason } from "../protocol/device-step.ts";
import type { RefusalReason } from "../protocol/frames.ts";
import type { BallotStatus } from "../protocol/welcome.ts";

/** A verified receipt. `fingerprint` is the hexadecimal digest of the ballot commitment. */
export interface ReceiptView {
  voterIndex: number;
  fingerprint: string;
  ledgerIndex: number;
  ballotCount: number;
  verifiedAtS: number;
  fileContent: string;
}

/** "closed" and "revoked" end a cast, whereas "ended" is what a member without a cast sees. */
export type PageFailure =
  | Exclude<FailureReason, "wrong_code" | "deposited">
  | "ended"
  | "revoked"
  | "dropped"
  | "postal_closed"
  | "storage"
  | "unsupported"
  | "internal";

/**
 * The counted ballot is the choice that was confirmed last ("saved"), is known not to be
 * ("other_ballot"), or is that of a member of whom this device knows no cast ("already_voted").
 */
export interface OutcomeView {
  kind: "saved" | "other_ballot" | "already_voted";
  receipt: ReceiptView;
  /** The receipt is from an earlier page load, and nothing confirms that it still counts. */
  isUnchecked?: boolean;
}

/** A running cast with a proven deposit. `countedBallot` is the one that a receipt will name. */
export interface DepositView {
  kind: "deposited";
  countedBallot: "own" | "other" | "either";
}

/** What the servers have shown of the ballots of a member who has no receipt. */
export type MemberRecord = "unknown" | "none" | "deposit" | "final_deposit";

export type SessionView =
  | { kind: "code"; defect?: CodeDefect | "refused" }
  | { kind: "loading" }
  | { kind: "ballot" }
  | ({ kind: "casting" } & CastProgress)
  | { kind: "other_tab"; hasChoice: boolean }
  | DepositView
  | { kind: "pending_deposit"; canVoteAgain: boolean }
  | OutcomeView
  | { kind: "failure"; reason: PageFailure };

/** `tag` identifies the code only to those who have it. `codeSuffix` is its checksum. */
export interface Member {
  tag: string;
  codeSuffix: string;
}

export type Schedule = Pick<BallotStatus, "period" | "closesAtS">;

export interface SessionState {
  view: SessionView;
  member: Member | null;
  schedule: Schedule;
  record: MemberRecord;
}

export function describeRecord(proof: DepositProof | null): MemberRecord {
  if (!proof) return "none";
  return proof.isFinal ? "final_deposit" : "deposit";
}

/** `isConfirmedCast` is false if the running cast is not the one that this tab confirmed. */
export function describeDeposit(proof: DepositProof, isConfirmedCast: boolean): DepositView {
  const isOwn = isConfirmedCast && proof.isOwn;
  if (proof.isFinal) return { kind: "deposited", countedBallot: isOwn ? "own" : "other" };
  return { kind: "deposited", countedBallot: isOwn && proof.isSoleBallot ? "own" : "either" };
}

export function describeReceipt(receipt: Receipt, details: ReceiptDetails): ReceiptView {
  return {
    voterIndex: receipt.voter_index,
    fingerprint: bytesToHex(details.commitmentDigest),
    ledgerIndex: details.ledgerIndex,
    ballotCount: details.ballotCount,
    verifiedAtS: Date.now() / 1000,
    fileContent: encodeReceipt(receipt),
  };
}

/** `castDigests` has the fingerprints of the choice that was confirmed last, if they are known. */
export function describeResult(result: CastResult, castDigests?: Set<string>): SessionView {
  if ("receipt" in result) {
    const receipt = describeReceipt(result.receipt, result.details);
    if (!castDigests) return { kind: "already_voted", receipt };
    return { kind: castDigests.has(receipt.fingerprint) ? "saved" : "other_ballot", receipt };
  }
  if (result.reason === "deposited") return { kind: "pending_deposit", canVoteAgain: true };
  return { kind: "failure", reason: result.reason === "wrong_code" ? "revoked" : result.reason };
}

/** Returns the view of a member who is refused while no cast runs. */
export function describeRefusal(refusal: RefusalReason): SessionView {
  if (refusal === "wrong_code") return { kind: "code", defect: "refused" };
  return { kind: "failure", reason: refusal === "closed" ? "ended" : refusal };
}

export function describeError(error: unknown): SessionView {
  if (error instanceof InvalidCodeError) return { kind: "code", defect: error.defect };
  console.error(error);
  // A browser that blocks site data refuses the Web Lock with a SecurityError.
  const isBlocked = error instanceof DOMException && error.name === "SecurityError";
  return {
    kind: "failure",
    reason: isBlocked || error instanceof StorageError ? "storage" : "internal",
  };
}
