/** Pedersen commitments to one value or to a vector, blinded by the election key. */

import { normalizeZ } from "@noble/curves/abstract/curve.js";
import { getItem, zipArrays } from "../arrays.ts";
import { combineGenerators, combineManyGenerators, type Term } from "./fixed-base.ts";
import { deriveGenerator, generateScalar, Point, VALUE_GENERATOR } from "./group.ts";

/** The values of a vector commitment, followed by its blinding. They need not be reduced. */
export type Opening = readonly bigint[];

/** The generators of commitments to vectors of `valueCount` values. */
export class CommitmentKey {
  readonly #valueGenerators: Point[];
  readonly #doubledGenerators: Point[];

  constructor(
    readonly electionKey: Point,
    readonly valueCount: number,
  ) {
    this.#valueGenerators = Array.from({ length: valueCount }, (_, index) =>
      index === 0 ? VALUE_GENERATOR : deriveGenerator("slot-generator", index + 1),
    );
    const doubles = this.#valueGenerators.map((generator) => generator.double());
    this.#doubledGenerators = normalizeZ(Point, doubles);
  }

  generateOpening(): Opening {
    return Array.from({ length: this.valueCount + 1 }, generateScalar);
  }

  /** Returns the terms whose sum is the commitment to the single `value`. */
  getValueTerms(value: bigint, blinding: bigint): Term[] {
    return [
      [VALUE_GENERATOR, value],
      [this.electionKey, blinding],
    ];
  }

  commitVector(opening: Opening): Point {
    const terms = zipArrays([...this.#valueGenerators, this.electionKey], opening);
    // The two generators of a single value have complete tables anyway.
    return this.valueCount === 1
      ? getItem(combineGenerators([terms]), 0)
      : combineManyGenerators(terms);
  }

  /** Returns the `offset` of `commitBits` for `blinding`: a commitment to -1 in every position. */
  computeBitOffset(blinding: bigint): Point {
    const blindingPoint = getItem(combineGenerators([[[this.electionKey, blinding]]]), 0);
    return this.#valueGenerators.reduce((sum, point) => sum.subtract(point), blindingPoint);
  }

  /** Returns the commitment to `bits`. A 0 and a 1 each take one addition of an affine point. */
  commitBits(bits: readonly number[], offset: Point): Point {
    const multiples = [this.#valueGenerators, this.#doubledGenerators];
    return bits.reduce(
      (sum, bit, index) => sum.add(getItem(getItem(multiples, bit), index)),
      offset,
    );
  }
}
