import { hashLeaf, verifyInclusion } from "../crypto/merkle.ts";
import type { Manifest } from "./manifest.ts";

/** Throws VerificationError unless the manifest's roll has `publicKey` at `voterIndex`. */
export function verifyMembership(
  manifest: Manifest,
  voterIndex: number,
  publicKey: Uint8Array,
  proof: Uint8Array,
): void {
  verifyInclusion(hashLeaf(publicKey), voterIndex, manifest.rollSize, proof, manifest.rollRoot);
}
