import { VerificationError } from "./errors.ts";

export { bytesToHex, concatBytes, randomBytes } from "@noble/hashes/utils.js";
export { equalBytes } from "@noble/curves/utils.js";

export const EMPTY_BYTES = new Uint8Array();

/** Splits `data` into exactly `count` items of `itemSize` bytes, or throws VerificationError. */
export function splitBytes(
  data: Uint8Array,
  count: number,
  itemSize: number,
  description: string,
): Uint8Array[] {
  if (data.length !== count * itemSize) {
    throw new VerificationError(
      `expected ${count * itemSize} bytes for ${count} ${description}, got ${data.length}`,
    );
  }
  return Array.from({ length: count }, (_, index) =>
    data.subarray(index * itemSize, (index + 1) * itemSize),
  );
}
