/**
 * The constraints of a ballot's validity proof: a port of `ruvera.crypto.constraints`.
 *
 * The witness is the ballot's slots, followed by the slack bits of each limit.
 */

import { getItem } from "../arrays.ts";
import { computeInnerProduct, Scalar } from "./group.ts";

/** The slots from `startIndex`, times `weights`, have a sum from `minSum` to `maxSum`. */
export class SumLimit {
  /** The sum to which the slack bits raise a smaller one. */
  readonly lowerSum: number;
  /** Weights whose subset sums are exactly 0 to `lowerSum - minSum`. */
  readonly slackWeights: number[] = [];

  constructor(
    readonly startIndex: number,
    readonly weights: readonly number[],
    minSum: number,
    readonly maxSum: number,
  ) {
    this.lowerSum = Math.max(minSum, maxSum - 1);
    const maxSlack = this.lowerSum - minSum;
    for (let power = 1; power <= maxSlack; power *= 2) {
      this.slackWeights.push(Math.min(power, maxSlack - power + 1));
    }
  }

  /** Returns the bits that satisfy the constraint, if `slotValues` is within the limit. */
  computeSlackBits(slotValues: readonly number[]): number[] {
    const lastIndex = this.slackWeights.length - 1;
    if (lastIndex < 0) return [];
    const deficit = this.weights.reduce(
      (rest, weight, index) => rest - weight * getItem(slotValues, this.startIndex + index),
      this.lowerSum,
    );
    const lastBit = Number(deficit >= 1 << lastIndex);
    const slack = Math.max(0, deficit) - lastBit * getItem(this.slackWeights, lastIndex);
    return [...Array.from({ length: lastIndex }, (_, bit) => (slack >> bit) & 1), lastBit];
  }
}

/** Each of `slotCount` slots is 0 or 1, and each of `limits` holds. */
export class ConstraintSystem {
  /** The number of slots and slack bits. */
  readonly witnessSize: number;

  constructor(
    readonly slotCount: number,
    private readonly limits: readonly SumLimit[],
  ) {
    this.witnessSize = slotCount + limits.flatMap((limit) => limit.slackWeights).length;
  }

  /** Returns `slotValues`, followed by the slack bits. */
  buildWitness(slotValues: readonly number[]): number[] {
    return [...slotValues, ...this.limits.flatMap((limit) => limit.computeSlackBits(slotValues))];
  }

  /**
   * Returns all constraints as one polynomial in `combiner`, by Horner's rule. The result is
   * homogeneous of degree 2 in `values` and `unit`, and 0 for a valid witness and a `unit` of 1.
   */
  evaluateConstraints(values: readonly bigint[], unit: bigint, combiner: bigint): bigint {
    const terms = values.map((value) => value * (unit - value));
    const slackValues = values.slice(this.slotCount);
    for (const { startIndex, weights, slackWeights, lowerSum, maxSum } of this.limits) {
      const total =
        computeInnerProduct(weights.map(BigInt), values.slice(startIndex)) +
        computeInnerProduct(slackWeights.map(BigInt), slackValues.splice(0, slackWeights.length));
      terms.push((total - BigInt(lowerSum) * unit) * (BigInt(maxSum) * unit - total));
    }
    return terms.reduce((result, term) => Scalar.create(result * combiner + term), 0n);
  }
}
