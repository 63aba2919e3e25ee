/** The prover of `ruvera.crypto.dleq` for one base, the group's generator. */

import { bytesToNumberBE } from "@noble/curves/utils.js";
import { getItem } from "../arrays.ts";
import { combineGenerators } from "./fixed-base.ts";
import { BASE, encodePoints, encodeScalars, generateScalar, type Point } from "./group.ts";
import { hashFields } from "./hashing.ts";

/** Returns `secret` times the group's generator. */
export function multiplyBase(secret: bigint): Point {
  return getItem(combineGenerators([[[BASE, secret]]]), 0);
}

/** Returns the challenge and the response that prove knowledge of the `secret` of `publicKey`. */
export function proveKnowledge(context: Uint8Array, publicKey: Point, secret: bigint): Uint8Array {
  const nonce = generateScalar();
  const statement = encodePoints([BASE, publicKey]);
  const digest = hashFields("dleq-proof", context, statement, encodePoints([multiplyBase(nonce)]));
  const challenge = bytesToNumberBE(digest);
  return encodeScalars([challenge, nonce + challenge * secret]);
}
