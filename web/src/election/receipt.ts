/** Receipts and their file format, as in `ruvera.election.receipt`. */

import * as z from "zod/mini";
import { equalBytes } from "../bytes.ts";
import { decodePoint, type Point } from "../crypto/group.ts";
import { hashFields } from "../crypto/hashing.ts";
import { verifySignature } from "../crypto/signing.ts";
import { VerificationError } from "../errors.ts";
import { Base64Bytes, Bytes, type BytesSchema, decodeJson, Index } from "../serialization.ts";
import { defineProvenEntry, type ProvenEntry, verifyProvenEntry } from "./checkpoint.ts";
import { COMMITMENT_DIGEST_SIZE } from "./limits.ts";
import type { Manifest } from "./manifest.ts";

export const RECEIPT_VERSION = 3;

function defineReceipt(bytes: BytesSchema) {
  return z.strictObject({
    version: Index,
    manifest_digest: bytes,
    voter_index: Index,
    entry: defineProvenEntry(bytes),
  });
}

export const Receipt = defineReceipt(Bytes);
export type Receipt = z.output<typeof Receipt>;
export const JsonReceipt = defineReceipt(Base64Bytes);

/** What a verified receipt proves. `ballotCount` is the size of the subtotal. */
export interface ReceiptDetails {
  clusterId: Uint8Array;
  commitmentDigest: Uint8Array;
  ledgerIndex: number;
  ballotCount: number;
}

/** Returns the election key from a proven ElectionOpened entry, or throws VerificationError. */
export async function verifyElectionKey(manifest: Manifest, proven: ProvenEntry): Promise<Point> {
  const entry = await verifyProvenEntry(manifest, proven);
  if (entry.tag !== "election_opened") {
    throw new VerificationError(`ledger entry ${proven.index} does not open the election`);
  }
  const signerCount = new Set(entry.trusteeSignatures.map((item) => item.trustee)).size;
  if (signerCount < manifest.trusteeKeyThreshold) {
    throw new VerificationError(
      `the election key has the signatures of ${signerCount} trustees, expected ${manifest.trusteeKeyThreshold}`,
    );
  }
  const digest = hashFields("election-key", manifest.digest, entry.electionKey);
  await Promise.all(
    entry.trusteeSignatures.map(async ({ trustee, signature }) => {
      const signer = manifest.trustees[trustee];
      if (!signer) throw new VerificationError(`trustee ${trustee} is not in the manifest`);
      await verifySignature(signer.signingKey, digest, signature);
    }),
  );
  return decodePoint(entry.electionKey);
}

/** Returns what `receipt` proves about the election of `manifest`, or throws VerificationError. */
export async function verifyReceipt(manifest: Manifest, receipt: Receipt): Promise<ReceiptDetails> {
  if (receipt.version !== RECEIPT_VERSION) {
    throw new VerificationError(
      `unsupported receipt version ${receipt.version}; expected ${RECEIPT_VERSION}`,
    );
  }
  if (!equalBytes(receipt.manifest_digest, manifest.digest)) {
    throw new VerificationError("the receipt belongs to another election");
  }
  const ledgerIndex = receipt.entry.index;
  const entry = await verifyProvenEntry(manifest, receipt.entry);
  if (entry.tag !== "subtotal_committed") {
    throw new VerificationError(`ledger entry ${ledgerIndex} is not a subtotal`);
  }
  const { clusterId, voterIndexes, commitmentDigests } = entry.subtotal;
  const offset = voterIndexes.indexOf(receipt.voter_index) * COMMITMENT_DIGEST_SIZE;
  if (offset < 0) {
    throw new VerificationError(
      `voter ${receipt.voter_index} is not in the subtotal of ledger entry ${ledgerIndex}`,
    );
  }
  const commitmentDigest = commitmentDigests.slice(offset, offset + COMMITMENT_DIGEST_SIZE);
  return { clusterId, commitmentDigest, ledgerIndex, ballotCount: voterIndexes.length };
}

/** Like `verifyReceipt`, and requires that `receipt` is for `voterIndex`. */
export async function verifyVoterReceipt(
  manifest: Manifest,
  receipt: Receipt,
  voterIndex: number,
): Promise<ReceiptDetails> {
  if (receipt.voter_index !== voterIndex) {
    throw new VerificationError(
      `receipt is for voter ${receipt.voter_index}, expected ${voterIndex}`,
    );
  }
  return verifyReceipt(manifest, receipt);
}

/** Returns the content of a receipt file. */
export function encodeReceipt(receipt: Receipt): string {
  return `${JSON.stringify(z.encode(JsonReceipt, receipt), null, 2)}\n`;
}

/** Parses the content of a receipt file without verifying it, or throws VerificationError. */
export function decodeReceipt(text: string): Receipt {
  return decodeJson(JsonReceipt, text, "receipt file");
}
