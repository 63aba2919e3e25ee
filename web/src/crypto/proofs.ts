/** The provers of `ruvera.crypto.proofs`. A device verifies no zero-knowledge proof. */

import { bytesToNumberBE } from "@noble/curves/utils.js";
import { zipArrays } from "../arrays.ts";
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
  generateScalar,
  type Point,
  Scalar,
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
  const announcements = commitOpenings(
    key,
    witnesses.flatMap(({ value, valueNonce, blindingNonce, productNonce }): Opening[] => [
      [valueNonce, blindingNonce],
      [valueNonce * value, productNonce],
    ]),
  );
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
  const ciphertexts = encodePoints(sealOpenings(key, openings));
  const nonces = openings.map(generateOpening);
  const announcements = sealOpenings(key, nonces);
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
