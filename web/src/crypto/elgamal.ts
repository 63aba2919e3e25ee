/** Pedersen commitments and exponential ElGamal under the election key. */

import { getItem } from "../arrays.ts";
import {
  BASE,
  decodeScalars,
  encodeScalars,
  generateScalar,
  type Point,
  VALUE_GENERATOR,
} from "./group.ts";

export type Opening = readonly [value: bigint, blinding: bigint];
export type Ciphertext = readonly [ephemeral: Point, commitment: Point];

// A larger table takes longer to build than it saves on one ballot.
const BASE_WINDOW_BITS = 3;
const COMMITMENT_WINDOW_BITS = 6;

/**
 * Builds the multiplication tables of all three generators.
 *
 * With a table, noble's `multiplyUnsafe` runs the same fixed sequence of additions as `multiply`,
 * without its scalar blinding. See journal/browser-computation.md.
 */
export function precomputeGenerators(electionKey: Point): void {
  BASE.precompute(BASE_WINDOW_BITS);
  VALUE_GENERATOR.precompute(COMMITMENT_WINDOW_BITS);
  electionKey.precompute(COMMITMENT_WINDOW_BITS);
  // A table is built lazily, by the first multiplication.
  for (const generator of [BASE, VALUE_GENERATOR, electionKey]) generator.multiplyUnsafe(2n);
}

export function commit(key: Point, [value, blinding]: Opening): Point {
  return VALUE_GENERATOR.multiplyUnsafe(value).add(key.multiplyUnsafe(blinding));
}

export function seal(key: Point, opening: Opening): Ciphertext {
  return [BASE.multiplyUnsafe(opening[1]), commit(key, opening)];
}

export function generateOpening(): Opening {
  return [generateScalar(), generateScalar()];
}

export function encodeOpenings(openings: readonly Opening[]): Uint8Array {
  return encodeScalars(openings.flat());
}

export function decodeOpenings(data: Uint8Array, count: number): Opening[] {
  const scalars = decodeScalars(data, 2 * count);
  return Array.from({ length: count }, (_, index) => [
    getItem(scalars, 2 * index),
    getItem(scalars, 2 * index + 1),
  ]);
}

/** Returns the unreduced opening of the sum of two commitments. */
export function addOpenings(left: Opening, right: Opening): Opening {
  return [left[0] + right[0], left[1] + right[1]];
}
