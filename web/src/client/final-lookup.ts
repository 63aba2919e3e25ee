/** The receipt look-up in the site's final files. */

import * as z from "zod/mini";
import { equalBytes } from "../bytes.ts";
import { JsonAmended, verifyMemberKeys } from "../election/amendments.ts";
import { JsonProvenEntry } from "../election/checkpoint.ts";
import type { Credential } from "../election/credentials.ts";
import type { Manifest } from "../election/manifest.ts";
import { type Receipt, RECEIPT_VERSION, verifyReceipt } from "../election/receipt.ts";
import { Base64Bytes, Index } from "../serialization.ts";
import type { BallotStatus } from "../protocol/welcome.ts";
import type { Certificate } from "./api-types.ts";
import { fetchCertificate, fetchFinalFile } from "./final-data.ts";

const VOTERS_PER_FILE = 256;
const ENTRIES_PER_FILE = 64;

const VoterFile = z.object({
  voters: z.array(z.object({ public_key: Base64Bytes, ledger_index: z.nullable(Index) })),
  proof: Base64Bytes,
  grants: z.array(JsonAmended),
  postal_voters: z._default(z.array(Index), []),
});
const StoredEntry = z.object({ payload: Base64Bytes, verdict: Base64Bytes, proof: Base64Bytes });

/** Returns the final status of `credential`. Throws if a file is missing or invalid. */
export async function fetchFinalStatus(
  manifest: Manifest,
  siteUrl: string,
  { voterIndex, signingKey }: Credential,
): Promise<BallotStatus> {
  const certificate = await fetchCertificate(manifest, siteUrl);
  if (!("result" in certificate)) {
    return { period: "closed", closesAtS: manifest.closesAtS, receipt: null, refusal: "cancelled" };
  }
  const status = { period: "closed", closesAtS: certificate.closes_at_s, receipt: null } as const;
  const voter = await fetchVoter(manifest, siteUrl, certificate, voterIndex);
  if (voter?.isPostal) return { ...status, refusal: "postal" };
  if (!voter || !equalBytes(voter.publicKey, signingKey.publicKey)) {
    return { ...status, refusal: "wrong_code" };
  }
  return { ...status, receipt: voter.receipt, refusal: voter.receipt ? null : "closed" };
}

/** Returns null if the final count has no ballot of `voterIndex`. Throws like `fetchFinalStatus`. */
export async function fetchFinalReceipt(
  manifest: Manifest,
  siteUrl: string,
  voterIndex: number,
): Promise<Receipt | "cancelled" | null> {
  const certificate = await fetchCertificate(manifest, siteUrl);
  if (!("result" in certificate)) return "cancelled";
  return (await fetchVoter(manifest, siteUrl, certificate, voterIndex))?.receipt ?? null;
}

async function fetchVoter(
  manifest: Manifest,
  siteUrl: string,
  certificate: Certificate,
  voterIndex: number,
): Promise<{ publicKey: Uint8Array; receipt: Receipt | null; isPostal?: boolean } | null> {
  if (voterIndex >= manifest.rollSize + (certificate.amendment_counts.add ?? 0)) return null;
  const fileNumber = Math.floor(voterIndex / VOTERS_PER_FILE);
  const { voters, proof, grants, postal_voters } = await fetchFinalFile(
    siteUrl,
    `voters/${fileNumber}`,
    VoterFile,
  );
  const keys = voters.map(
    (item, offset) => [fileNumber * VOTERS_PER_FILE + offset, item.public_key] as const,
  );
  await verifyMemberKeys(manifest, new Map(keys.filter(([, key]) => key.length)), proof, grants);
  const voter = voters[voterIndex % VOTERS_PER_FILE];
  if (!voter) return null;
  if (voter.ledger_index === null) {
    const isPostal = postal_voters.includes(voterIndex);
    return { publicKey: voter.public_key, receipt: null, isPostal };
  }
  const entry = await fetchProvenEntry(siteUrl, voter.ledger_index);
  const receipt = {
    version: RECEIPT_VERSION,
    manifest_digest: manifest.digest,
    voter_index: voterIndex,
    entry,
  };
  await verifyReceipt(manifest, receipt);
  return { publicKey: voter.public_key, receipt };
}

async function fetchProvenEntry(siteUrl: string, index: number): Promise<Receipt["entry"]> {
  const name = `entries/${Math.floor(index / ENTRIES_PER_FILE)}`;
  const [entries, checkpoint] = await Promise.all([
    fetchFinalFile(siteUrl, name, z.record(z.string(), StoredEntry)),
    fetchFinalFile(siteUrl, "checkpoint", JsonProvenEntry.shape.checkpoint),
  ]);
  const entry = entries[index];
  if (!entry) throw new Error(`the final file ${name} lacks ledger entry ${index}`);
  return { index, ...entry, checkpoint };
}
