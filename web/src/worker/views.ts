/** What the worker tells the page to show. */

import { bytesToHex } from "../bytes.ts";
import type { CastProgress } from "../client/voter.ts";
import type { CodeDefect } from "../election/credentials.ts";
import { encodeReceipt, type Receipt, type ReceiptDetails } from "../election/receipt.ts";
import type { CastResult, FailureReason } from "../protocol/device.ts";

/** A verified receipt. `fingerprint` is the hexadecimal digest of the ballot commitment. */
export interface ReceiptView {
  voterIndex: number;
  fingerprint: string;
  ledgerIndex: number;
  ballotCount: number;
  fileContent: string;
}

export type PageFailure = FailureReason | "unreachable" | "storage" | "unsupported" | "internal";

export type SessionView =
  | { kind: "code"; defect?: CodeDefect | "unknown" }
  | { kind: "loading" }
  | { kind: "ballot" }
  | ({ kind: "casting" } & CastProgress)
  | { kind: "other_tab" }
  | { kind: "saved" | "already_voted"; receipt: ReceiptView }
  | { kind: "failure"; reason: PageFailure };

export function describeReceipt(receipt: Receipt, details: ReceiptDetails): ReceiptView {
  return {
    voterIndex: receipt.voter_index,
    fingerprint: bytesToHex(details.commitmentDigest),
    ledgerIndex: details.ledgerIndex,
    ballotCount: details.ballotCount,
    fileContent: encodeReceipt(receipt),
  };
}

export function describeResult(result: CastResult): SessionView {
  if (!("receipt" in result)) return { kind: "failure", reason: result.reason };
  return { kind: result.reason, receipt: describeReceipt(result.receipt, result.details) };
}
