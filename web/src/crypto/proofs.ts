/** The provers of `ruvera.crypto.proofs`. A device verifies no zero-knowledge proof. */

import { bytesToNumberBE, numberToBytesBE } from "@noble/curves/utils.js";
import { zipArrays } from "../arrays.ts";
import { concatBytes } from "../bytes.ts";
import {
  addOpenings,
  commitOpenings,
  generateOpening,
  type Opening,
  sealOpenings,
} from "./elgamal.ts";
import {
  encodePoint,
  encodePoints,
  encodeScalars,
  ENDOMORPHISM_SCALAR,
  generateScalar,
  type Point,
  Scalar,
} from "./group.ts";
import { hashFields } from "./hashing.ts";

const CHALLENGE_SIZE = 16;

/** Proves that each of the encoded `commitments`, and their sum, holds 0 or 1. */
export function proveBallot(
  key: Point,
  context: Uint8Array,
  commitments: Uint8Array,
  openings: readonly Opening[],
): Uint8Array {
  const bits = [...openings];
  if (bits.length > 1) {
    bits.push(bits.reduce(addOpenings));
  }
  const witnesses = bits.map(([value, blinding]) => ({
    value,
    blinding,
    simulatedChallenge: BigInt.asUintN(8 * CHALLENGE_SIZE, generateScalar()),
    nonces: [generateScalar(), generateScalar()] as const,
  }));
  const announcements = commitOpenings(
    key,
    witnesses.flatMap(({ value, simulatedChallenge, nonces }) =>
      nonces.map((nonce, branch): Opening => [
        (BigInt(branch) - value) * expandChallenge(simulatedChallenge),
        nonce,
      ]),
    ),
  );
  const challenge = computeChallenge("ballot-proof-2", key, context, commitments, announcements);
  const challenges = [challenge];
  const responses = [];
  for (const { value, blinding, simulatedChallenge, nonces } of witnesses) {
    const realChallenge = simulatedChallenge ^ challenge;
    // This selects without reducing a padded `value` to 0 or 1.
    const selection = realChallenge + value * (simulatedChallenge - realChallenge);
    const zeroChallenge = BigInt.asUintN(8 * CHALLENGE_SIZE, Scalar.create(selection));
    challenges.push(zeroChallenge);
    responses.push(nonces[0] + expandChallenge(zeroChallenge) * blinding);
    responses.push(nonces[1] + expandChallenge(zeroChallenge ^ challenge) * blinding);
  }
  return encodeProof(challenges, responses);
}

/** Seals each of `openings`, and proves knowledge of one opening for both halves of each. */
export function sealWithProof(
  key: Point,
  context: Uint8Array,
  openings: readonly Opening[],
): { ciphertexts: Uint8Array; proof: Uint8Array } {
  const ciphertexts = encodePoints(sealOpenings(key, openings));
  const nonces = openings.map(generateOpening);
  const announcements = sealOpenings(key, nonces);
  const challenge = computeChallenge("sealed-proof-2", key, context, ciphertexts, announcements);
  const responses = zipArrays(nonces.flat(), openings.flat()).map(
    ([nonce, secret]) => nonce + expandChallenge(challenge) * secret,
  );
  return { ciphertexts, proof: encodeProof([challenge], responses) };
}

function computeChallenge(
  domain: string,
  key: Point,
  context: Uint8Array,
  statement: Uint8Array,
  announcements: readonly Point[],
): bigint {
  const digest = hashFields(
    domain,
    context,
    encodePoint(key),
    statement,
    encodePoints(announcements),
  );
  return bytesToNumberBE(digest.subarray(0, CHALLENGE_SIZE));
}

function expandChallenge(challenge: bigint): bigint {
  return (challenge >> 64n) * ENDOMORPHISM_SCALAR + BigInt.asUintN(64, challenge);
}

function encodeProof(challenges: readonly bigint[], responses: readonly bigint[]): Uint8Array {
  const encodedChallenges = challenges.map((item) => numberToBytesBE(item, CHALLENGE_SIZE));
  return concatBytes(...encodedChallenges, encodeScalars(responses));
}
