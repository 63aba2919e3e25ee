import { zipArrays } from "../arrays.ts";
import { commitOpenings, generateOpening, type Opening } from "../crypto/elgamal.ts";
import { encodePoint, type Point } from "../crypto/group.ts";
import { computeThreshold, MAX_CLUSTER_SIZE } from "../election/limits.ts";
import type { Manifest } from "../election/manifest.ts";

/** One coefficient of a sharing polynomial, with its encoded commitment. */
export interface Coefficient {
  opening: Opening;
  commitment: Uint8Array;
}

/** The public parameters of an election, and the work that depends on no choice or roster. */
export class ElectionContext {
  readonly #unusedCoefficients: Coefficient[] = [];

  constructor(
    readonly manifest: Manifest,
    readonly electionKey: Point,
  ) {}

  /** Precomputes one slot's coefficients. Returns false if the largest roster needs no more. */
  precomputeCoefficients(): boolean {
    const count = computeThreshold(this.manifest, MAX_CLUSTER_SIZE) - 1;
    if (this.#unusedCoefficients.length >= count * this.manifest.slotCount) return false;
    this.#unusedCoefficients.push(...this.#generateCoefficients(count));
    return true;
  }

  /** Returns `count` random coefficients that no other call returns. */
  takeRandomCoefficients(count: number): Coefficient[] {
    const precomputed = this.#unusedCoefficients.splice(0, count);
    return [...precomputed, ...this.#generateCoefficients(count - precomputed.length)];
  }

  commitCoefficients(openings: readonly Opening[]): Coefficient[] {
    return zipArrays(openings, commitOpenings(this.electionKey, openings)).map(
      ([opening, point]) => ({ opening, commitment: encodePoint(point) }),
    );
  }

  #generateCoefficients(count: number): Coefficient[] {
    return this.commitCoefficients(Array.from({ length: count }, generateOpening));
  }
}
