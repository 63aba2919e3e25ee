/** What a proven entry shows about a voter's deposit, as in `ruvera.election.deposit_proof`. */

import { VerificationError } from "../errors.ts";
import { type ProvenEntry, verifyProvenEntry } from "./checkpoint.ts";
import { decodeVerdict } from "./entries.ts";
import type { Manifest } from "./manifest.ts";

/**
 * `clusterId` is that of the peer cluster that reserved the voter at the time, if one did.
 * `isFinal` shows an exclusive deposit of an unreserved voter, which no other ballot can replace.
 */
export interface ProvenDeposit {
  digest: Uint8Array;
  clusterId: Uint8Array | null;
  isFinal: boolean;
}

/** Returns the deposit of `voterIndex` that `proven` shows, or throws VerificationError. */
export async function verifyDepositProof(
  manifest: Manifest,
  proven: ProvenEntry,
  voterIndex: number,
): Promise<ProvenDeposit> {
  const entry = await verifyProvenEntry(manifest, proven);
  const deposits = entry.tag === "deposits_recorded" ? entry.deposits : [];
  const deposit = deposits.find((item) => item.voterIndex === voterIndex);
  const { conflicts } = decodeVerdict(proven.verdict);
  const conflict = conflicts?.find((item) => item.voterIndex === voterIndex);
  if (!deposit) {
    throw new VerificationError(
      `ledger entry ${proven.index} has no deposit of voter ${voterIndex}`,
    );
  }
  if (!conflict) return { digest: deposit.digest, clusterId: null, isFinal: deposit.isExclusive };
  if (conflict.reason === "reserved")
    return { digest: deposit.digest, clusterId: conflict.reference, isFinal: false };
  if (conflict.reason === "has_deposit")
    return { digest: conflict.reference, clusterId: null, isFinal: false };
  throw new VerificationError(
    `ledger entry ${proven.index} skipped the deposit of voter ${voterIndex}: ${conflict.reason}`,
  );
}
