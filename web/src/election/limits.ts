/** Set sizes and exposure limits, as in `ruvera.election.limits` and `ruvera.election.exposure`. */

export const MIN_SET_SIZE = 10;
export const MAX_CLUSTER_SIZE = 50;
export const MAX_AUTOMATIC_SUM_COUNT = 2;
/** The bytes by which a subtotal names each ballot. */
export const COMMITMENT_DIGEST_SIZE = 16;
const MIN_ACCOMPLICE_COUNT = 4;
const UNEXPOSED_PER_SECOND_SUM = 4;
const UNEXPOSED_PER_LATER_SUM = 20;

/** Returns the number of partial sums that a subtotal of `memberCount` members needs. */
export function computeThreshold(memberCount: number): number {
  return Math.ceil((memberCount + MIN_ACCOMPLICE_COUNT) / 2);
}

/** Returns how many Dissolve signatures prove that a cluster's sum cannot be assembled. */
export function computeDissolveQuorum(memberCount: number, threshold: number): number {
  return memberCount - threshold + MIN_ACCOMPLICE_COUNT;
}

/** Returns how many unexposed members a set needs whose members have `exposureCounts`. */
export function computeRequiredUnexposed(exposureCounts: readonly number[]): number {
  const weightSum = exposureCounts
    .filter((count) => count > 0)
    .reduce(
      (sum, count) => sum + (count > 1 ? UNEXPOSED_PER_LATER_SUM : UNEXPOSED_PER_SECOND_SUM),
      0,
    );
  return Math.max(MIN_SET_SIZE, weightSum);
}
