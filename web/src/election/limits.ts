/** Set sizes and quorums, as in `ruvera.election.limits`. */

export const MIN_SET_SIZE = 10;
export const MAX_CLUSTER_SIZE = 50;
/** The bytes by which a subtotal names each ballot. */
export const COMMITMENT_DIGEST_SIZE = 16;
const MIN_ACCOMPLICE_COUNT = 4;

/** Returns the number of partial sums that a subtotal of `memberCount` members needs. */
export function computeThreshold(memberCount: number): number {
  return Math.ceil((memberCount + MIN_ACCOMPLICE_COUNT) / 2);
}

/** Returns how many confirmations a release needs. Two such quorums share `threshold` members. */
export function computeConfirmationQuorum(memberCount: number, threshold: number): number {
  return threshold + Math.ceil(memberCount / 4) - 1;
}

/** Returns how many Dissolve signatures prove that a cluster's sum cannot be assembled. */
export function computeDissolveQuorum(memberCount: number, threshold: number): number {
  return memberCount - threshold + MIN_ACCOMPLICE_COUNT;
}
