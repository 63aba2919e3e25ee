/**
 * The prover of `ruvera.crypto.ballot`. A device verifies no zero-knowledge proof.
 *
 * Comments give the symbols of docs/formats.md.
 */

import { bytesToNumberBE } from "@noble/curves/utils.js";
import { getItem, zipArrays } from "../arrays.ts";
import { concatBytes, EMPTY_BYTES } from "../bytes.ts";
import type { CommitmentKey, Opening } from "./commitments.ts";
import type { ConstraintSystem } from "./constraints.ts";
import { combineGenerators, type Term } from "./fixed-base.ts";
import {
  BASE,
  COMPRESSED_POINT_SIZE,
  compressPoint,
  computeInnerProduct,
  encodePoint,
  encodePoints,
  encodeScalars,
  ENDOMORPHISM_SCALAR,
  generateScalar,
  Point,
  POINT_SIZE,
  Scalar,
} from "./group.ts";
import { hashFields } from "./hashing.ts";

const CHALLENGE_SIZE = 16;
/** 0 and 1 modulo the order. The time of integer arithmetic depends on sizes, and these are equal. */
const PADDED_BITS = [2n * Scalar.ORDER, 2n * Scalar.ORDER + 1n];

export interface SealedBallot {
  commitment: Uint8Array;
  validityProof: Uint8Array;
  sealedPad: Uint8Array;
  padProof: Uint8Array;
}

/**
 * The parts of one ballot that do not depend on the answers.
 *
 * Two proofs with one nonce reveal the ballot, so the secrets cannot be read, and serve one ballot.
 */
export class PreparedBallot {
  #secrets: ReturnType<typeof prepareSecrets> | null;

  /** The proofs are valid only in `context`. */
  constructor(
    private readonly key: CommitmentKey,
    private readonly constraints: ConstraintSystem,
    private readonly context: Uint8Array,
  ) {
    this.#secrets = prepareSecrets(key, constraints.slotCount, context);
  }

  /** Returns the ballot with `slotValues`, and the opening of P - M, which the device shares. */
  sealBallot(slotValues: readonly number[]): { ballot: SealedBallot; remainder: Opening } {
    const { key, constraints, context } = this;
    const secrets = this.#secrets;
    if (!secrets) throw new Error("sealBallot was already called for this PreparedBallot");
    this.#secrets = null;
    const { pad, sealedPad, padProof, nonces, constantBlinding, linearBlinding } = secrets;
    const bits = constraints.buildWitness(slotValues);
    const commitment = compressPoint(key.commitBits(bits, secrets.bitOffset)); // P
    const values = bits.map((bit) => getItem(PADDED_BITS, bit)); // v
    const digest = hashFields(
      "ballot-constraints",
      context,
      encodePoint(key.electionKey),
      commitment,
    );
    const combiner = bytesToNumberBE(digest); // y
    const constant = constraints.evaluateConstraints(nonces.slice(0, -1), 0n, combiner); // t0
    const shiftedValues = zipArrays(values, nonces).map(([value, nonce]) => value + nonce);
    const linear = constraints.evaluateConstraints(shiftedValues, 1n, combiner) - constant; // t1
    const coefficientPoints = combineGenerators([
      key.getValueTerms(constant, constantBlinding), // T0
      key.getValueTerms(linear, linearBlinding), // T1
    ]);
    const announcements = [secrets.noncePoint, ...coefficientPoints];
    const challenge = deriveChallenge("ballot-proof-3", digest, announcements);
    const opening = [...values, secrets.blinding];
    const validityProof = concatBytes(
      challenge,
      compressPoint(getItem(coefficientPoints, 1)),
      isVector(key) ? encodePoint(secrets.noncePoint) : EMPTY_BYTES,
      encodeResponses(challenge, [...nonces, constantBlinding], [...opening, linearBlinding]),
    );
    return {
      ballot: { commitment, validityProof, sealedPad, padProof },
      remainder: zipArrays(opening, pad).map(([secret, mask]) => secret - mask),
    };
  }
}

/** Returns P - M of the device's own `ballot`. */
export function computeRemainderCommitment(key: CommitmentKey, ballot: SealedBallot): Point {
  const size = isVector(key) ? COMPRESSED_POINT_SIZE : POINT_SIZE;
  const padCommitment = Point.fromBytes(ballot.sealedPad.subarray(-size));
  return Point.fromBytes(ballot.commitment).subtract(padCommitment);
}

/** With one value, s = k_1 makes M equal to D_1. M, its announcement, z_k and S are omitted. */
function isVector(key: CommitmentKey): boolean {
  return key.valueCount > 1;
}

function prepareSecrets(key: CommitmentKey, slotCount: number, context: Uint8Array) {
  const sealedPad = sealPad(key, slotCount, context);
  const blinding = generateScalar(); // r
  const nonces = key.generateOpening(); // a, r'
  return {
    ...sealedPad,
    blinding,
    bitOffset: key.computeBitOffset(blinding),
    nonces,
    noncePoint: key.commitVector(nonces), // S
    constantBlinding: generateScalar(), // b0
    linearBlinding: generateScalar(), // b1
  };
}

/** Draws a pad, seals the values of its slots, and proves that M commits to the same values. */
function sealPad(key: CommitmentKey, slotCount: number, context: Uint8Array) {
  const hasCommitment = isVector(key);
  const pad = key.generateOpening(); // m, s
  const slotSecrets = hasCommitment
    ? Array.from({ length: slotCount }, generateScalar)
    : pad.slice(1); // k
  const ciphertexts = combineGenerators(
    zipArrays(slotSecrets, pad).flatMap(([secret, value]) => getSealTerms(key, value, secret)),
  );
  const sealedPad = concatBytes(
    encodePoints(ciphertexts),
    hasCommitment ? compressPoint(key.commitVector(pad)) : EMPTY_BYTES,
  );
  const seed = hashFields("pad-fold", context, encodePoint(key.electionKey), sealedPad);
  const weights = slotSecrets.map((_, index) =>
    index === 0 ? 1n : expandChallenge(hashFields("pad-weight", seed, index + 1)),
  );
  const witness = hasCommitment ? [...pad, computeInnerProduct(weights, slotSecrets)] : pad;
  const nonces = witness.map(generateScalar);
  const announcements = combineGenerators(
    getSealTerms(key, computeInnerProduct(weights, nonces), getItem(nonces, nonces.length - 1)),
  );
  if (hasCommitment) announcements.push(key.commitVector(nonces.slice(0, -1)));
  const challenge = deriveChallenge("pad-proof", seed, announcements);
  const padProof = concatBytes(
    challenge,
    encodePoints(announcements.slice(2)),
    encodeResponses(challenge, nonces, witness),
  );
  return { pad, sealedPad, padProof };
}

/** Returns the terms of the two points of an exponential ElGamal ciphertext of `value`. */
function getSealTerms(key: CommitmentKey, value: bigint, secret: bigint): Term[][] {
  return [[[BASE, secret]], key.getValueTerms(value, secret)];
}

function deriveChallenge(
  domain: string,
  statementDigest: Uint8Array,
  announcements: readonly Point[],
): Uint8Array {
  return hashFields(domain, statementDigest, encodePoints(announcements)).slice(0, CHALLENGE_SIZE);
}

/** Maps the first CHALLENGE_SIZE bytes of `digest` to a scalar. */
function expandChallenge(digest: Uint8Array): bigint {
  const challenge = bytesToNumberBE(digest.subarray(0, CHALLENGE_SIZE));
  return (challenge >> 64n) * ENDOMORPHISM_SCALAR + BigInt.asUintN(64, challenge);
}

function encodeResponses(challenge: Uint8Array, nonces: Opening, witness: Opening): Uint8Array {
  const scalar = expandChallenge(challenge);
  return encodeScalars(
    zipArrays(nonces, witness).map(([nonce, secret]) => nonce + scalar * secret),
  );
}
