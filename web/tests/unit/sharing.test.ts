import { expect, test } from "vitest";
import { addOpenings, commitOpenings, generateOpening } from "../../src/crypto/elgamal.ts";
import {
  computeLagrangeWeight,
  evaluateCommitments,
  evaluatePolynomial,
  scaleOpening,
} from "../../src/crypto/sharing.ts";
import { computeThreshold } from "../../src/election/limits.ts";
import { election } from "../support/vectors.ts";

test.for([10, 25, 50])(
  "each of %i shares matches the commitments, and they sum to the secret",
  (size) => {
    const coefficients = Array.from(
      { length: computeThreshold({ version: 1 }, size) },
      generateOpening,
    );
    const commitments = commitOpenings(election.electionKey, coefficients);
    const shares = Array.from({ length: size }, (_, index) => {
      const position = index + 1;
      const opening = scaleOpening(evaluatePolynomial(coefficients, position), 1n);
      const [commitment] = commitOpenings(election.electionKey, [opening]);
      expect(commitment?.equals(evaluateCommitments(commitments, position))).toBe(true);
      return scaleOpening(opening, computeLagrangeWeight(position, size));
    });
    expect(scaleOpening(shares.reduce(addOpenings), 1n)).toEqual(coefficients[0]);
  },
);
