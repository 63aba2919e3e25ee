/** Ledger entries with their proof of inclusion under the certificate of a quorum. */

import { bytesToNumberBE, numberToBytesBE } from "@noble/curves/utils.js";
import * as z from "zod/mini";
import { getItem, isStrictlyAscending } from "../arrays.ts";
import { concatBytes, splitBytes } from "../bytes.ts";
import { hashFields } from "../crypto/hashing.ts";
import { hashLeaf, verifyInclusion } from "../crypto/merkle.ts";
import { verifySignature } from "../crypto/signing.ts";
import { VerificationError } from "../errors.ts";
import { Base64Bytes, Bytes, type BytesSchema, Index, Term } from "../serialization.ts";
import { decodeEntry, decodeVerdict, type Entry } from "./entries.ts";
import type { Manifest } from "./manifest.ts";

const SERVER_INDEX_SIZE = 2;
const PACKED_SIGNATURE_SIZE = SERVER_INDEX_SIZE + 64;

export function defineProvenEntry(bytes: BytesSchema) {
  const checkpoint = z.strictObject({
    term: Term,
    size: Index,
    root: bytes,
    signatures: bytes,
    kind: Index,
    next_size: z.optional(Index),
    next_root: z.optional(bytes),
    recovery_digest: z.optional(bytes),
  });
  return z.strictObject({ index: Index, payload: bytes, verdict: bytes, proof: bytes, checkpoint });
}

export const ProvenEntry = defineProvenEntry(Bytes);
export const JsonProvenEntry = defineProvenEntry(Base64Bytes);
export type ProvenEntry = z.output<typeof ProvenEntry>;

type Checkpoint = ProvenEntry["checkpoint"];

/** Returns the digest that the signers of `checkpoint` sign, and how many of them it needs. */
function describeQuorum(manifest: Manifest, checkpoint: Checkpoint): [Uint8Array, number] {
  const { term, size, root, kind, next_size: nextSize, next_root: nextRoot } = checkpoint;
  const { quorum, servers } = manifest;
  const coldStartCount = Math.max(quorum, Math.ceil((3 * servers.length) / 4));
  // In the order of `QuorumKind`: members, cold start, full start, recovery.
  const requiredCount = [quorum, coldStartCount, servers.length, quorum][kind];
  if (requiredCount === undefined) {
    throw new VerificationError(`the checkpoint has the unknown kind ${kind}`);
  }
  const fields = [term, size, root, kind, nextSize ?? 0, nextRoot ?? new Uint8Array()];
  const recoveryDigest = checkpoint.recovery_digest ?? new Uint8Array();
  return [hashFields("certificate", manifest.digest, ...fields, recoveryDigest), requiredCount];
}

/** Requires at least `requiredCount` packed `signatures` on `digest`, all valid and distinct. */
export async function verifyServerSignatures(
  manifest: Manifest,
  signatures: Uint8Array,
  digest: Uint8Array,
  requiredCount: number,
): Promise<void> {
  const count = Math.floor(signatures.length / PACKED_SIGNATURE_SIZE);
  if (count < requiredCount) {
    throw new VerificationError(
      `${count} server signatures are fewer than the required ${requiredCount}`,
    );
  }
  const items = splitBytes(signatures, count, PACKED_SIGNATURE_SIZE, "signatures").map((item) => ({
    serverIndex: Number(bytesToNumberBE(item.subarray(0, SERVER_INDEX_SIZE))),
    signature: item.subarray(SERVER_INDEX_SIZE),
  }));
  if (!isStrictlyAscending([...items.map((item) => item.serverIndex), manifest.servers.length])) {
    throw new VerificationError("server indexes are not strictly ascending within the manifest");
  }
  await Promise.all(
    items.map(({ serverIndex, signature }) =>
      verifySignature(getItem(manifest.servers, serverIndex).signingKey, digest, signature),
    ),
  );
}

/** Returns the entry in `proven`. Throws VerificationError unless it is committed and accepted. */
export async function verifyProvenEntry(manifest: Manifest, proven: ProvenEntry): Promise<Entry> {
  const { index, payload, verdict, proof, checkpoint } = proven;
  const leafHash = hashLeaf(concatBytes(numberToBytesBE(payload.length, 4), payload, verdict));
  verifyInclusion(leafHash, index, checkpoint.size, proof, checkpoint.root);
  const [digest, requiredCount] = describeQuorum(manifest, checkpoint);
  await verifyServerSignatures(manifest, checkpoint.signatures, digest, requiredCount);
  const { rejection } = decodeVerdict(verdict);
  if (rejection !== null) {
    throw new VerificationError(`ledger entry ${index} was rejected: ${rejection}`);
  }
  return decodeEntry(payload);
}
