import { CommitmentKey, type Opening } from "../crypto/commitments.ts";
import type { ConstraintSystem } from "../crypto/constraints.ts";
import { encodePoint, type Point } from "../crypto/group.ts";
import { buildConstraints } from "../election/ballot-layout.ts";
import { computeThreshold, MAX_CLUSTER_SIZE } from "../election/limits.ts";
import type { Manifest } from "../election/manifest.ts";

/** One coefficient of a sharing polynomial, with its encoded commitment. */
export interface Coefficient {
  opening: Opening;
  commitment: Uint8Array;
}

/** The public parameters of an election, and the work that depends on no choice or roster. */
export class ElectionContext {
  readonly constraints: ConstraintSystem;
  #commitmentKey: CommitmentKey | undefined;
  readonly #unusedCoefficients: Coefficient[] = [];

  constructor(
    readonly manifest: Manifest,
    readonly electionKey: Point,
  ) {
    this.constraints = buildConstraints(manifest.questions);
  }

  /** Derived on first use, so that it does not delay the display of the ballot. */
  get commitmentKey(): CommitmentKey {
    return (this.#commitmentKey ??= new CommitmentKey(
      this.electionKey,
      this.constraints.witnessSize,
    ));
  }

  /** The number of scalars in a share or a partial sum. */
  get openingSize(): number {
    return this.constraints.witnessSize + 1;
  }

  /** Precomputes one coefficient. Returns false if the largest roster needs no more. */
  precomputeCoefficient(): boolean {
    if (this.#unusedCoefficients.length >= computeThreshold(MAX_CLUSTER_SIZE) - 1) return false;
    this.#unusedCoefficients.push(this.#generateCoefficient());
    return true;
  }

  /** Returns `count` random coefficients that no other call returns. */
  takeRandomCoefficients(count: number): Coefficient[] {
    return Array.from(
      { length: count },
      () => this.#unusedCoefficients.shift() ?? this.#generateCoefficient(),
    );
  }

  #generateCoefficient(): Coefficient {
    const opening = this.commitmentKey.generateOpening();
    return { opening, commitment: encodePoint(this.commitmentKey.commitVector(opening)) };
  }
}
