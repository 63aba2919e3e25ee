/** The provers of `ruvera.crypto.proofs`. A device verifies no zero-knowledge proof. */

import { bytesToNumberBE } from "@noble/curves/utils.js";
import { zipArrays } from "../arrays.ts";
import { addOpenings, generateOpening, type Opening, seal } from "./elgamal.ts";
import {
  encodePoint,
  encodePoints,
  encodeScalars,
  generateScalar,
  type Point,
  Scalar,
  VALUE_GENERATOR,
} from "./group.ts";
import { hashFields } from "./hashing.ts";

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
    valueNonce: generateScalar(),
    blindingNonce: generateScalar(),
    productNonce: generateScalar(),
  }));
  const announcements = witnesses.flatMap(({ value, valueNonce, blindingNonce, productNonce }) => {
    // Multiplying the point by `value`, instead of the nonce, takes the same time for 0 and 1.
    const noncePoint = VALUE_GENERATOR.multiplyUnsafe(valueNonce);
    return [
      noncePoint.add(key.multiplyUnsafe(blindingNonce)),
      noncePoint.multiplyUnsafe(value).add(key.multiplyUnsafe(productNonce)),
    ];
  });
  const challenge = computeChallenge("ballot-proof", key, context, commitments, announcements);
  const responses = witnesses.flatMap((witness) => {
    const valueResponse = witness.valueNonce + challenge * witness.value;
    return [
      valueResponse,
      witness.blindingNonce + challenge * witness.blinding,
      witness.productNonce + (challenge - valueResponse) * witness.blinding,
    ];
  });
  return encodeScalars([challenge, ...responses]);
}

/** Seals each of `openings`, and proves knowledge of one opening for both halves of each. */
export function sealWithProof(
  key: Point,
  context: Uint8Array,
  openings: readonly Opening[],
): { ciphertexts: Uint8Array; proof: Uint8Array } {
  const ciphertexts = encodePoints(openings.flatMap((opening) => seal(key, opening)));
  const nonces = openings.map(generateOpening);
  const announcements = nonces.flatMap((nonce) => seal(key, nonce));
  const challenge = computeChallenge("sealed-proof", key, context, ciphertexts, announcements);
  const responses = zipArrays(nonces.flat(), openings.flat()).map(
    ([nonce, secret]) => nonce + challenge * secret,
  );
  return { ciphertexts, proof: encodeScalars([challenge, ...responses]) };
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
  return Scalar.create(bytesToNumberBE(digest));
}
