/** Inclusion proofs in a Merkle tree of the shape of RFC 6962. */

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, equalBytes, splitBytes } from "../bytes.ts";
import { VerificationError } from "../errors.ts";

const LEAF_PREFIX = Uint8Array.of(0);
const NODE_PREFIX = Uint8Array.of(1);

export function hashLeaf(data: Uint8Array): Uint8Array {
  return sha256(concatBytes(LEAF_PREFIX, data));
}

/** Throws VerificationError unless `proof` puts `leafHash` at `index` under `root`. */
export function verifyInclusion(
  leafHash: Uint8Array,
  index: number,
  size: number,
  proof: Uint8Array,
  root: Uint8Array,
): void {
  if (index >= size) {
    throw new VerificationError(`leaf index ${index} is outside a tree of size ${size}`);
  }
  const isLeftSibling: boolean[] = [];
  for (let node = index, lastNode = size - 1; lastNode > 0; node >>= 1, lastNode >>= 1) {
    if (node % 2 === 1 || node < lastNode) isLeftSibling.push(node % 2 === 1);
  }
  const siblings = splitBytes(proof, isLeftSibling.length, sha256.outputLen, "Merkle proof hashes");
  const computedRoot = siblings.reduce((node, sibling, height) => {
    const pair = isLeftSibling[height] ? [sibling, node] : [node, sibling];
    return sha256(concatBytes(NODE_PREFIX, ...pair));
  }, leafHash);
  if (!equalBytes(computedRoot, root)) {
    throw new VerificationError(`Merkle proof of leaf index ${index} does not match the root`);
  }
}
