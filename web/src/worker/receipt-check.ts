import { equalBytes } from "../bytes.ts";
import { fetchAgreedCancellation } from "../client/agreement.ts";
import { fetchFinalReceipt } from "../client/final-lookup.ts";
import type { Lookup } from "../client/lookup.ts";
import { sleep } from "../client/timers.ts";
import { decodeReceipt, type Receipt, verifyReceipt } from "../election/receipt.ts";
import { VerificationError } from "../errors.ts";
import { describeReceipt, type ReceiptView } from "./views.ts";

// A receipt with the signatures of 1,000 servers has about 95 KB.
const MAX_RECEIPT_BYTES = 1024 * 1024;
const LOOKUP_TIMEOUT_MS = 30_000;
const CANCELLATION_TIMEOUT_MS = 10_000;
const MAX_DENIAL_AGE_MS = 1000;

/** Whether the ballot of a valid receipt is in the count. A recovery may have dropped it. */
export type CountVerdict = "counted" | "dropped" | "cancelled" | "unchecked";

export type ReceiptCheck =
  | { verdict: CountVerdict; receipt: ReceiptView }
  | { verdict: "foreign" | "damaged" | "not_receipt" | "unreadable" };

/** Compares the verified `receipt` with the site's final files or else the servers' ledger. */
export async function checkCount(
  lookup: Lookup,
  siteUrl: string,
  receipt: Receipt,
): Promise<CountVerdict> {
  const { manifest } = lookup;
  const queryServers = () => lookup.fetchReceipt(receipt.voter_index, LOOKUP_TIMEOUT_MS);
  // The servers of a cancelled election refuse every look-up.
  const detectCancellation = async () => {
    const signal = AbortSignal.timeout(CANCELLATION_TIMEOUT_MS);
    return (await fetchAgreedCancellation(manifest, signal)) === null ? undefined : "cancelled";
  };
  const counted = await fetchFinalReceipt(manifest, siteUrl, receipt.voter_index)
    .catch(async () => (await queryServers()) ?? sleep(MAX_DENIAL_AGE_MS).then(queryServers))
    .catch(detectCancellation)
    .catch(() => undefined);
  if (counted === undefined) return "unchecked";
  if (counted === "cancelled") return counted;
  if (!counted || !equalBytes(counted.entry.payload, receipt.entry.payload)) {
    void lookup.reportReceipt(receipt);
  }
  if (counted === null) return "dropped";
  const [own, other] = await Promise.all([
    verifyReceipt(manifest, receipt),
    verifyReceipt(manifest, counted),
  ]);
  return equalBytes(own.commitmentDigest, other.commitmentDigest) ? "counted" : "dropped";
}

export async function checkReceiptFile(
  lookup: Lookup,
  siteUrl: string,
  file: Blob,
): Promise<ReceiptCheck> {
  const { manifest } = lookup;
  if (file.size > MAX_RECEIPT_BYTES) return { verdict: "not_receipt" };
  const text = await file.text().catch(() => null);
  if (text === null) return { verdict: "unreadable" };
  try {
    const receipt = decodeReceipt(text);
    if (!equalBytes(receipt.manifest_digest, manifest.digest)) return { verdict: "foreign" };
    const details = await verifyReceipt(manifest, receipt);
    const verdict = await checkCount(lookup, siteUrl, receipt);
    return { verdict, receipt: describeReceipt(receipt, details) };
  } catch (error) {
    if (!(error instanceof VerificationError)) throw error;
    // A truncated receipt is not JSON, but still has its first field names.
    const isReceipt = ['"manifest_digest"', '"voter_index"'].every((name) => text.includes(name));
    return { verdict: isReceipt ? "damaged" : "not_receipt" };
  }
}
