/** Verified look-ups. A server whose response fails verification counts as unavailable. */

import type { Manifest } from "../election/manifest.ts";
import { JsonReceipt, type Receipt, verifyVoterReceipt } from "../election/receipt.ts";
import { fetchResource } from "./api.ts";
import type { ServerRotation } from "./failover.ts";

export class Lookup {
  constructor(
    readonly manifest: Manifest,
    readonly rotation: ServerRotation,
  ) {}

  /** Returns null if no ballot of `voterIndex` is stored. Throws UnreachableError at the timeout. */
  fetchReceipt(voterIndex: number, timeoutMs: number): Promise<Receipt | null> {
    return this.rotation.runHedged(async (server, signal) => {
      const receipt = await fetchResource(
        server,
        `/v1/receipts/${voterIndex}`,
        JsonReceipt,
        signal,
      );
      if (receipt) await verifyVoterReceipt(this.manifest, receipt, voterIndex);
      return receipt;
    }, AbortSignal.timeout(timeoutMs));
  }
}
