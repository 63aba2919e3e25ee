import { hashLeaf, verifyMultiproof } from "../crypto/merkle.ts";
import type { Manifest } from "./manifest.ts";

/** Throws VerificationError unless the manifest's roll has `publicKey` at `voterIndex`. */
export function verifyMembership(
  manifest: Manifest,
  voterIndex: number,
  publicKey: Uint8Array,
  proof: Uint8Array,
): void {
  verifyVoterKeys(manifest, new Map([[voterIndex, publicKey]]), proof);
}

/** Throws VerificationError unless the manifest's roll has all `publicKeys`, by voter index. */
export function verifyVoterKeys(
  manifest: Manifest,
  publicKeys: ReadonlyMap<number, Uint8Array>,
  proof: Uint8Array,
): void {
  const leafHashes = new Map([...publicKeys].map(([index, key]) => [index, hashLeaf(key)]));
  verifyMultiproof(leafHashes, manifest.rollSize, proof, manifest.rollRoot);
}
