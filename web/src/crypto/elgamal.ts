/** Pedersen commitments and exponential ElGamal under the election key. */

import { getItem } from "../arrays.ts";
import { combineGenerators, type Term } from "./fixed-base.ts";
import {
  BASE,
  decodeScalars,
  encodeScalars,
  generateScalar,
  type Point,
  Scalar,
  VALUE_GENERATOR,
} from "./group.ts";

export type Opening = readonly [value: bigint, blinding: bigint];

/** 0 and 1 modulo the order. The time of integer arithmetic depends on sizes, and these are equal. */
export const PADDED_BITS = [2n * Scalar.ORDER, 2n * Scalar.ORDER + 1n];

/** Returns a commitment to each of `openings`. One call shares its field inversions among them. */
export function commitOpenings(key: Point, openings: readonly Opening[]): Point[] {
  return combineGenerators(openings.map((opening) => getCommitmentTerms(key, opening)));
}

/** Returns the ephemeral point and then the commitment of each of `openings`. */
export function sealOpenings(key: Point, openings: readonly Opening[]): Point[] {
  return combineGenerators(
    openings.flatMap((opening): Term[][] => [
      [[BASE, opening[1]]],
      getCommitmentTerms(key, opening),
    ]),
  );
}

function getCommitmentTerms(key: Point, [value, blinding]: Opening): Term[] {
  return [
    [VALUE_GENERATOR, value],
    [key, blinding],
  ];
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
