import { numberToBytesBE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";

/** Returns the SHA-256 digest of `domain` and `fields`, each with a 4-byte length prefix. */
export function hashFields(domain: string, ...fields: (Uint8Array | number)[]): Uint8Array {
  const hash = sha256.create();
  for (const field of [utf8ToBytes(`ruvera/1/${domain}`), ...fields]) {
    const data = typeof field === "number" ? numberToBytesBE(field, 8) : field;
    hash.update(numberToBytesBE(data.length, 4)).update(data);
  }
  return hash.digest();
}
