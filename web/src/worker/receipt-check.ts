import { equalBytes } from "../bytes.ts";
import type { Manifest } from "../election/manifest.ts";
import { decodeReceipt, verifyReceipt } from "../election/receipt.ts";
import { VerificationError } from "../errors.ts";
import { describeReceipt, type ReceiptView } from "./views.ts";

// A receipt with the signatures of 1,000 servers has about 95 KB.
const MAX_RECEIPT_BYTES = 1024 * 1024;

export type ReceiptCheck =
  | { verdict: "valid"; receipt: ReceiptView }
  | { verdict: "foreign" | "damaged" | "not_receipt" | "unreadable" };

export async function checkReceiptFile(manifest: Manifest, file: Blob): Promise<ReceiptCheck> {
  if (file.size > MAX_RECEIPT_BYTES) return { verdict: "not_receipt" };
  const text = await file.text().catch(() => null);
  if (text === null) return { verdict: "unreadable" };
  try {
    const receipt = decodeReceipt(text);
    if (!equalBytes(receipt.manifest_digest, manifest.digest)) return { verdict: "foreign" };
    const details = await verifyReceipt(manifest, receipt);
    return { verdict: "valid", receipt: describeReceipt(receipt, details) };
  } catch (error) {
    if (!(error instanceof VerificationError)) throw error;
    // A truncated receipt is not JSON, but still has its first field names.
    const isReceipt = ['"manifest_digest"', '"voter_index"'].every((name) => text.includes(name));
    return { verdict: isReceipt ? "damaged" : "not_receipt" };
  }
}
