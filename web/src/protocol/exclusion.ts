/** What the entry that ends a seat shows: a port of `ruvera.protocol.exclusion`. */

import { equalBytes } from "../bytes.ts";
import type { Entry } from "../election/entries.ts";
import { VerificationError } from "../errors.ts";
import type { Seat } from "./device-state.ts";
import type { Certificate } from "./frames.ts";
import { isDissolved, verifyConfirmations } from "./roster.ts";

/**
 * Returns false only if clustermates' signatures prove that no sum has the ballot of `seat`.
 * Throws VerificationError if `entry` does not end the seat.
 */
export async function isExposedBy(
  voterIndex: number,
  seat: Seat,
  entry: Entry,
  certificate: Certificate | null,
): Promise<boolean> {
  const { cluster } = seat;
  if (entry.tag === "cluster_aborted" && equalBytes(entry.clusterId, cluster.clusterId)) {
    // Accomplices can sign a dissolve and still complete the sum. Its honest releasers are then in
    // no later peer sum, so no difference of sums isolates a ballot.
    return seat.hasReleased || !(await isDissolved(cluster, entry.dissolveProof));
  }
  // It aborts every cluster. An old one only makes the device deposit a fallback.
  if (entry.tag === "recovered") return true;
  if (
    entry.tag === "subtotal_committed" &&
    equalBytes(entry.subtotal.clusterId, cluster.clusterId) &&
    !entry.subtotal.voterIndexes.includes(voterIndex)
  ) {
    if (certificate) await verifyConfirmations(cluster, certificate);
    return (seat.certifiedPositions ?? certificate?.positions)?.includes(seat.position) ?? true;
  }
  throw new VerificationError("the ledger entry does not exclude this voter");
}

/** Returns whether `entry`, which ends the seat, omits the voter or names it as absent. */
export function mayBeGatewayFault(voterIndex: number, entry: Entry): boolean {
  if (entry.tag !== "cluster_aborted") return entry.tag !== "recovered";
  return entry.absentVoters.includes(voterIndex);
}
