/** The officer's signed grants and extensions, as in `ruvera.election.amendments`. */

import { utf8ToBytes } from "@noble/hashes/utils.js";
import * as z from "zod/mini";
import { equalBytes } from "../bytes.ts";
import { hashFields } from "../crypto/hashing.ts";
import { hashLeaf, verifyMultiproof } from "../crypto/merkle.ts";
import { verifySignature } from "../crypto/signing.ts";
import { VerificationError } from "../errors.ts";
import { Base64Bytes, Bytes, type BytesSchema, defineRecord, Index } from "../serialization.ts";
import type { Manifest } from "./manifest.ts";
import { verifyNamed } from "./verification.ts";

function defineAmended(bytes: BytesSchema) {
  return defineRecord({
    tag: z.literal("amended"),
    sequence: Index,
    kind: z.enum(["extend", "revoke", "reissue", "add", "remove"]),
    voterIndex: Index,
    publicKey: bytes,
    closesAtS: z.int().check(z.gte(0)),
    memberTag: bytes,
    nonce: bytes,
    previousNonce: bytes,
    signature: bytes,
  });
}

export const Amended = defineAmended(Bytes);
export const JsonAmended = defineAmended(Base64Bytes);
export type Amended = z.output<typeof Amended>;

async function verifyAmendment(manifest: Manifest, amendment: Amended): Promise<void> {
  if (!manifest.officerKey) {
    throw new VerificationError("the manifest has no officer key, so it allows no amendment");
  }
  const { sequence, kind, voterIndex, publicKey, closesAtS, signature } = amendment;
  const fields = [sequence, utf8ToBytes(kind), voterIndex, publicKey, closesAtS];
  const memberFields = [amendment.memberTag, amendment.nonce, amendment.previousNonce];
  const digest = hashFields("amendment", manifest.digest, ...fields, ...memberFields);
  await verifySignature(manifest.officerKey, digest, signature);
}

/** Returns the closing time under `extension`, or the manifest's if it is null. */
export async function verifyExtension(
  manifest: Manifest,
  extension: Amended | null,
): Promise<number> {
  if (!extension) return manifest.closesAtS;
  await verifyAmendment(manifest, extension);
  if (extension.closesAtS <= manifest.closesAtS) {
    throw new VerificationError(`amendment ${extension.sequence} does not extend the closing time`);
  }
  return extension.closesAtS;
}

/** Throws VerificationError unless the roll or a grant has each of `publicKeys`, by voter index. */
export async function verifyMemberKeys(
  manifest: Manifest,
  publicKeys: ReadonlyMap<number, Uint8Array>,
  rollProof: Uint8Array,
  grants: readonly Amended[],
): Promise<void> {
  const rollKeys = new Map(publicKeys);
  for (const grant of grants) {
    const key = rollKeys.get(grant.voterIndex);
    if (!key || !equalBytes(key, grant.publicKey)) {
      throw new VerificationError(`amendment ${grant.sequence} grants none of the listed keys`);
    }
    rollKeys.delete(grant.voterIndex);
    await verifyAmendment(manifest, grant);
  }
  if (rollKeys.size === 0) return;
  const { rollSize, rollRoot } = manifest;
  const hashSize = rollRoot.length;
  const leafHashes = new Map([...rollKeys].map(([index, key]) => [index, hashLeaf(key, hashSize)]));
  await verifyNamed(`voter ${[...rollKeys.keys()].join(" or ")} is not on the roll`, () => {
    verifyMultiproof(leafHashes, rollSize, rollProof, rollRoot, hashSize);
  });
}
