/** The secp256k1 group, with the encodings of `ruvera.crypto.group`. */

import { secp256k1 } from "@noble/curves/secp256k1.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { zipArrays } from "../arrays.ts";
import { concatBytes, splitBytes } from "../bytes.ts";
import { VerificationError } from "../errors.ts";
import { hashFields } from "./hashing.ts";

export const Point = secp256k1.Point;
export type Point = typeof Point.BASE;

export const POINT_SIZE = 65;
export const COMPRESSED_POINT_SIZE = 33;
export const SCALAR_SIZE = 32;
const WORD_SIZE = 8;
const WORD_BITS = 64n;
export const Scalar = Point.Fn;
/** The cube root of 1 of `ruvera.crypto.group`. */
export const ENDOMORPHISM_SCALAR =
  0x5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72n;
export const IDENTITY = Point.ZERO;
export const BASE = Point.BASE;
export const VALUE_GENERATOR = deriveGenerator("value-generator");

/** Hashes `domain` and `fields` to a point whose discrete logarithm nobody knows. */
export function deriveGenerator(domain: string, ...fields: number[]): Point {
  for (let counter = 0; ; counter++) {
    const encoding = concatBytes(Uint8Array.of(2), hashFields(domain, ...fields, counter));
    try {
      return Point.fromBytes(encoding);
    } catch {
      // Half of all digests are the x coordinate of no point.
    }
  }
}

/** Returns the point with the canonical encoding `data`, or throws VerificationError. */
export function decodePoint(data: Uint8Array): Point {
  if (data.length !== POINT_SIZE) {
    throw new VerificationError(`point has ${data.length} bytes, expected ${POINT_SIZE}`);
  }
  if (data.every((byte) => byte === 0)) return IDENTITY;
  try {
    return Point.fromBytes(data);
  } catch (error) {
    throw new VerificationError("point is not an uncompressed secp256k1 point", { cause: error });
  }
}

export function decodePoints(data: Uint8Array, count: number): Point[] {
  return splitBytes(data, count, POINT_SIZE, "points").map(decodePoint);
}

/** Returns the uncompressed SEC1 encoding, or 65 zero bytes for the identity. */
export function encodePoint(point: Point): Uint8Array {
  return point.is0() ? new Uint8Array(POINT_SIZE) : point.toBytes(false);
}

/** Returns the compressed SEC1 encoding, or 33 zero bytes for the identity. */
export function compressPoint(point: Point): Uint8Array {
  return point.is0() ? new Uint8Array(COMPRESSED_POINT_SIZE) : point.toBytes(true);
}

export function encodePoints(points: readonly Point[]): Uint8Array {
  return concatBytes(...points.map(encodePoint));
}

/** Returns each of `scalars`, reduced modulo the group order, as 32 big-endian bytes. */
export function encodeScalars(scalars: readonly bigint[]): Uint8Array {
  const view = new DataView(new ArrayBuffer(SCALAR_SIZE * scalars.length));
  scalars.forEach((scalar, index) => {
    let rest = Scalar.create(scalar);
    for (let offset = SCALAR_SIZE - WORD_SIZE; offset >= 0; offset -= WORD_SIZE) {
      view.setBigUint64(index * SCALAR_SIZE + offset, rest);
      rest >>= WORD_BITS;
    }
  });
  return new Uint8Array(view.buffer);
}

/** Returns exactly `count` reduced scalars from `data`, or throws VerificationError. */
export function decodeScalars(data: Uint8Array, count: number): bigint[] {
  const scalars = splitBytes(data, count, SCALAR_SIZE, "scalars").map(bytesToNumberBE);
  if (!scalars.every((scalar) => Scalar.isValid(scalar))) {
    throw new VerificationError("scalar is not less than the group order");
  }
  return scalars;
}

/** Returns the unreduced sum of each of `weights` times the item of `scalars` at its index. */
export function computeInnerProduct(
  weights: readonly bigint[],
  scalars: readonly bigint[],
): bigint {
  return zipArrays(weights, scalars).reduce((sum, [weight, scalar]) => sum + weight * scalar, 0n);
}

/** Returns a uniformly random nonzero scalar. */
export function generateScalar(): bigint {
  return bytesToNumberBE(secp256k1.utils.randomSecretKey());
}
