import { expect, test } from "vitest";
import { CommitmentKey } from "../../src/crypto/commitments.ts";
import {
  addOpenings,
  computeLagrangeWeight,
  evaluateCommitments,
  evaluatePolynomial,
  scaleOpening,
} from "../../src/crypto/sharing.ts";
import { computeThreshold } from "../../src/election/limits.ts";
import { election } from "../support/vectors.ts";

const key = new CommitmentKey(election.electionKey, 3);

test.for([10, 25, 50])(
  "each of %i shares matches the commitments, and they sum to the secret",
  (size) => {
    const coefficients = Array.from({ length: computeThreshold(size) }, () =>
      key.generateOpening(),
    );
    const commitments = coefficients.map((opening) => key.commitVector(opening));
    const shares = Array.from({ length: size }, (_, index) => {
      const position = index + 1;
      const opening = evaluatePolynomial(coefficients, position);
      expect(key.commitVector(opening).equals(evaluateCommitments(commitments, position))).toBe(
        true,
      );
      return scaleOpening(opening, computeLagrangeWeight(position, size));
    });
    expect(scaleOpening(shares.reduce(addOpenings), 1n)).toEqual(coefficients[0]);
  },
);
