/** A cluster's identity, and signatures that its members make with their per-attempt keys. */

import * as z from "zod/mini";
import { hasDuplicates } from "../arrays.ts";
import { concatBytes } from "../bytes.ts";
import { hashFields } from "../crypto/hashing.ts";
import { verifySignature } from "../crypto/signing.ts";
import { VerificationError } from "../errors.ts";
import { Bytes32, defineRecord, Index, Signature } from "../serialization.ts";
import { MAX_CLUSTER_SIZE } from "./limits.ts";

/** Defines an array with at most one `item` for each member of a cluster. */
export function defineMemberArray<Item extends z.ZodMiniType>(item: Item) {
  return z.array(item).check(z.maxLength(MAX_CLUSTER_SIZE));
}

export const MemberSignature = defineRecord({ position: Index, signature: Signature });
export type MemberSignature = z.output<typeof MemberSignature>;

export const RosterKeys = defineRecord({
  rosterDigest: Bytes32,
  signingKeys: defineMemberArray(Bytes32),
});
export type RosterKeys = z.output<typeof RosterKeys>;

export const DissolveProof = defineRecord({
  keys: RosterKeys,
  signatures: defineMemberArray(MemberSignature),
});
export type DissolveProof = z.output<typeof DissolveProof>;

export function computeClusterId(manifestDigest: Uint8Array, keys: RosterKeys): Uint8Array {
  return hashFields("cluster", manifestDigest, keys.rosterDigest, concatBytes(...keys.signingKeys));
}

export function computeDissolveDigest(clusterId: Uint8Array): Uint8Array {
  return hashFields("dissolve", clusterId);
}

/**
 * Requires at least `requiredCount` signatures on `digest`, all valid and distinct.
 * The caller has other proof for the signers at `authenticatedPositions`, so theirs are skipped.
 */
export async function verifyMemberSignatures(
  keys: RosterKeys,
  digest: Uint8Array,
  signatures: readonly MemberSignature[],
  requiredCount: number,
  authenticatedPositions: readonly number[] = [],
): Promise<void> {
  if (signatures.length < requiredCount) {
    throw new VerificationError(
      `${signatures.length} member signatures are fewer than the required ${requiredCount}`,
    );
  }
  if (hasDuplicates(signatures.map((item) => item.position))) {
    throw new VerificationError("member signatures contain a duplicate position");
  }
  await Promise.all(
    signatures.map(async ({ position, signature }) => {
      const key = keys.signingKeys[position - 1];
      if (!key) throw new VerificationError(`position ${position} is not in the roster`);
      if (!authenticatedPositions.includes(position)) await verifySignature(key, digest, signature);
    }),
  );
}
