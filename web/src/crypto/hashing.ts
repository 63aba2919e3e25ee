import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";

const LENGTH_SIZE = 4;
const INTEGER_SIZE = 8;
const encodedDomains = new Map<string, Uint8Array>();

/** Returns the SHA-256 digest of `domain` and `fields`, each with a 4-byte length prefix. */
export function hashFields(domain: string, ...fields: (Uint8Array | number)[]): Uint8Array {
  const encodedDomain = encodedDomains.get(domain) ?? utf8ToBytes(`ruvera/1/${domain}`);
  encodedDomains.set(domain, encodedDomain);
  const items = [encodedDomain, ...fields];
  const data = new Uint8Array(
    items.reduce<number>((sum, item) => sum + LENGTH_SIZE + getSize(item), 0),
  );
  let offset = 0;
  for (const item of items) {
    const size = getSize(item);
    writeInteger(data, (offset += LENGTH_SIZE), size);
    if (typeof item === "number") writeInteger(data, offset + size, item);
    else data.set(item, offset);
    offset += size;
  }
  return sha256(data);
}

function getSize(field: Uint8Array | number): number {
  return typeof field === "number" ? INTEGER_SIZE : field.length;
}

/** Writes `value` in big-endian order into the zero bytes before `endOffset`. */
function writeInteger(data: Uint8Array, endOffset: number, value: number): void {
  if (!Number.isSafeInteger(value) || value < 0) {
    throw new RangeError(`cannot hash ${value}; expected a non-negative safe integer`);
  }
  for (let rest = value, index = endOffset; rest > 0; rest = Math.floor(rest / 256)) {
    data[--index] = rest % 256;
  }
}
