import { commit, generateOpening, type Opening, precomputeGenerators } from "../crypto/elgamal.ts";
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
  ) {
    precomputeGenerators(electionKey);
  }

  /** Precomputes one coefficient. Returns false instead if the largest roster needs no more. */
  precomputeCoefficient(): boolean {
    const capacity = (computeThreshold(MAX_CLUSTER_SIZE) - 1) * this.manifest.slotCount;
    if (this.#unusedCoefficients.length >= capacity) return false;
    this.#unusedCoefficients.push(this.commitCoefficient(generateOpening()));
    return true;
  }

  /** Returns a random coefficient that no other call returns. */
  takeRandomCoefficient(): Coefficient {
    return this.#unusedCoefficients.pop() ?? this.commitCoefficient(generateOpening());
  }

  commitCoefficient(opening: Opening): Coefficient {
    return { opening, commitment: encodePoint(commit(this.electionKey, opening)) };
  }
}
