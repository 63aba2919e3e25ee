/** Shamir sharing of openings, and its counterpart on commitments. */

import { getItem } from "../arrays.ts";
import type { Opening } from "./commitments.ts";
import { type Point, Scalar } from "./group.ts";

/** Returns the unreduced value at `position` of the polynomial with `coefficients`. */
export function evaluatePolynomial(coefficients: readonly Opening[], position: number): Opening {
  const x = BigInt(position);
  return coefficients.reduceRight((sum, term) =>
    sum.map((item, index) => item * x + getItem(term, index)),
  );
}

/** Returns the Lagrange-weighted shares of the positions 1 to `size`. They sum to f(0). */
export function computeShares(coefficients: readonly Opening[], size: number): Opening[] {
  return Array.from({ length: size }, (_, index) =>
    scaleOpening(
      evaluatePolynomial(coefficients, index + 1),
      computeLagrangeWeight(index + 1, size),
    ),
  );
}

/** Returns the commitment to f(`position`), given commitments to the coefficients of f. */
export function evaluateCommitments(points: readonly Point[], position: number): Point {
  return points.reduceRight((sum, point) => multiplyByPosition(sum, position).add(point));
}

/** For a 6-bit factor, double-and-add needs fewer operations than the set-up of noble's method. */
function multiplyByPosition(point: Point, position: number): Point {
  if (position === 1) return point;
  const doubled = multiplyByPosition(point, position >> 1).double();
  return position % 2 === 1 ? doubled.add(point) : doubled;
}

/** Returns the weight of `position` in the interpolation at 0 over the positions 1 to `size`. */
export function computeLagrangeWeight(position: number, size: number): bigint {
  // Over consecutive positions, the weight is a binomial coefficient with alternating sign.
  let binomial = 1n;
  for (let factor = 1; factor <= position; factor++) {
    binomial = (binomial * BigInt(size - factor + 1)) / BigInt(factor);
  }
  return Scalar.create(position % 2 === 1 ? binomial : -binomial);
}

export function scaleOpening(opening: Opening, factor: bigint): Opening {
  return opening.map((item) => Scalar.create(item * factor));
}

/** Returns the unreduced opening of the sum of two commitments. */
export function addOpenings(left: Opening, right: Opening): Opening {
  return left.map((item, index) => item + getItem(right, index));
}
