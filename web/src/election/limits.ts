/** Set sizes, as in `ruvera.election.limits`. */

export const MIN_SET_SIZE = 10;
export const MAX_CLUSTER_SIZE = 50;

/** Returns the number of partial sums that a subtotal of `memberCount` members needs. */
export function computeThreshold(memberCount: number): number {
  return Math.ceil((2 * memberCount) / 3);
}

/** Returns how many Dissolve signatures prove that a cluster's sum cannot be assembled. */
export function computeDissolveQuorum(memberCount: number): number {
  return memberCount - computeThreshold(memberCount) + 4;
}
