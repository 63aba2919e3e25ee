/** Verified look-ups. A server whose response fails verification counts as unavailable. */

import { bytesToHex } from "../bytes.ts";
import type { Manifest } from "../election/manifest.ts";
import { JsonReceipt, type Receipt, verifyVoterReceipt } from "../election/receipt.ts";
import { fetchAgreedValue } from "./agreement.ts";
import { fetchResource } from "./api.ts";
import type { ServerRotation } from "./failover.ts";

export class Lookup {
  constructor(
    readonly manifest: Manifest,
    readonly rotation: ServerRotation,
  ) {}

  /**
   * Returns null if no ballot of `voterIndex` is stored. Throws UnreachableError at the timeout.
   *
   * The servers must agree, since a receipt that a recovery has dropped still verifies.
   */
  fetchReceipt(voterIndex: number, timeoutMs: number): Promise<Receipt | null> {
    return fetchAgreedValue(
      this.manifest,
      async (server, signal) => {
        const path = `/v1/receipts/${voterIndex}`;
        const receipt = await fetchResource(
          server,
          path,
          JsonReceipt,
          signal,
          this.manifest.digest,
        );
        if (receipt) await verifyVoterReceipt(this.manifest, receipt, voterIndex);
        return receipt;
      },
      (receipt) => (receipt ? `${receipt.entry.index}/${bytesToHex(receipt.entry.payload)}` : ""),
      AbortSignal.timeout(timeoutMs),
    );
  }
}
