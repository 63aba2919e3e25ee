/** What a device learns before the cast: a port of `ruvera.protocol.welcome`. */

import { verifyExtension, verifyMemberKeys } from "../election/amendments.ts";
import { type ProvenEntry, verifyProvenEntry } from "../election/checkpoint.ts";
import { decodeEntry } from "../election/entries.ts";
import type { Manifest } from "../election/manifest.ts";
import type { Receipt } from "../election/receipt.ts";
import { VerificationError } from "../errors.ts";
import type { Period, RefusalReason, Welcome } from "./frames.ts";

/**
 * Whether a voter can cast, which is the case if `receipt` and `refusal` are both null.
 *
 * `closesAtS` follows the officer's extensions. `period` is the gateway's own statement, or null if
 * it refused the connection.
 */
export interface BallotStatus {
  period: Period | null;
  closesAtS: number;
  receipt: Receipt | null;
  refusal: RefusalReason | null;
}

/** Verifies the voter's key and the extension in `welcome`, and returns the closing time. */
export async function verifyWelcome(
  manifest: Manifest,
  voterIndex: number,
  { voterKey, rollProof, grants, extension }: Welcome,
): Promise<number> {
  if (voterKey) {
    await verifyMemberKeys(manifest, new Map([[voterIndex, voterKey]]), rollProof, grants);
  }
  return verifyExtension(manifest, extension);
}

/** Returns whether the entry `verified` closes the election. Until then, sets count deposits. */
export function isFinalClose(verified: ProvenEntry | null): boolean {
  return verified !== null && decodeEntry(verified.payload).tag === "election_closed";
}

/** Requires that `proven` cancels the election. No recovery reverses that entry. */
export async function verifyCancellation(
  manifest: Manifest,
  proven: ProvenEntry | null,
): Promise<void> {
  if (!proven || (await verifyProvenEntry(manifest, proven)).tag !== "election_cancelled") {
    throw new VerificationError("unproven refusal: no ledger entry cancels the election");
  }
}

/** Returns the period that the entry `proven` begins, unless `closesAtS` supersedes it. */
export async function verifyPeriod(
  manifest: Manifest,
  proven: ProvenEntry | null,
  closesAtS: number,
): Promise<Period | null> {
  if (!proven) return null;
  const entry = await verifyProvenEntry(manifest, proven);
  if (entry.tag === "grace_ended" || entry.tag === "election_closed") return "closed";
  if (entry.tag === "grace_started") {
    return entry.closesAtMs >= Math.floor(1000 * closesAtS) ? "grace" : null;
  }
  throw new VerificationError(`ledger entry ${proven.index} neither starts nor ends the grace`);
}
