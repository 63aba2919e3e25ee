/**
 * Inclusion proofs and multiproofs in a Merkle tree of the shape of RFC 6962.
 *
 * `hashSize` truncates every hash of a tree to its first bytes.
 */

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, equalBytes } from "../bytes.ts";
import { VerificationError } from "../errors.ts";

const LEAF_PREFIX = Uint8Array.of(0);
const NODE_PREFIX = Uint8Array.of(1);

export function hashLeaf(data: Uint8Array, hashSize = sha256.outputLen): Uint8Array {
  return sha256(concatBytes(LEAF_PREFIX, data)).subarray(0, hashSize);
}

/** Throws VerificationError unless `proof` puts `leafHash` at `index` under `root`. */
export function verifyInclusion(
  leafHash: Uint8Array,
  index: number,
  size: number,
  proof: Uint8Array,
  root: Uint8Array,
): void {
  verifyMultiproof(new Map([[index, leafHash]]), size, proof, root);
}

/** Throws VerificationError unless `proof` puts all `leafHashes`, by index, under `root`. */
export function verifyMultiproof(
  leafHashes: ReadonlyMap<number, Uint8Array>,
  size: number,
  proof: Uint8Array,
  root: Uint8Array,
  hashSize = sha256.outputLen,
): void {
  const lastIndex = Math.max(...leafHashes.keys());
  if (lastIndex >= size) {
    throw new VerificationError(`leaf index ${lastIndex} is outside a tree of size ${size}`);
  }
  let nodes = new Map([...leafHashes].sort(([left], [right]) => left - right));
  let offset = 0;
  const readHash = () => proof.subarray(offset, (offset += hashSize));
  for (let lastNode = size - 1; lastNode > 0; lastNode >>= 1) {
    const parents = new Map<number, Uint8Array>();
    for (const [index, node] of nodes) {
      if ((index ^ 1) > lastNode) {
        parents.set(index >> 1, node);
      } else if (!parents.has(index >> 1)) {
        const sibling = nodes.get(index ^ 1) ?? readHash();
        const pair = index % 2 === 1 ? [sibling, node] : [node, sibling];
        parents.set(index >> 1, sha256(concatBytes(NODE_PREFIX, ...pair)).subarray(0, hashSize));
      }
    }
    nodes = parents;
  }
  if (proof.length !== offset) {
    throw new VerificationError(`Merkle proof has ${proof.length} bytes, expected ${offset}`);
  }
  const computedRoot = nodes.get(0);
  if (!computedRoot || !equalBytes(computedRoot, root)) {
    const indexes = [...leafHashes.keys()].join(", ");
    throw new VerificationError(`Merkle proof of leaf indexes ${indexes} does not match the root`);
  }
}
