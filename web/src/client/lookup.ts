/** Verified look-ups. A server whose response fails verification counts as unavailable. */

import * as z from "zod/mini";
import { bytesToHex } from "../bytes.ts";
import type { Manifest } from "../election/manifest.ts";
import { JsonReceipt, type Receipt, verifyVoterReceipt } from "../election/receipt.ts";
import { fetchAgreedValue } from "./agreement.ts";
import { fetchResource } from "./api.ts";
import type { ServerRotation } from "./failover.ts";
import { sleep } from "./timers.ts";

const CheckpointResponse = z.object({ status: z.string() });
const REPORT_TIMEOUT_MS = 30_000;
const REPORT_ATTEMPT_COUNT = 5;
const REPORT_RETRY_DELAY_MS = 5000;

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

  /**
   * Sends the checkpoint of `receipt` to the servers, which report a rollback if it proves one.
   *
   * An honest server must have it, as in `ruvera.client.rollback`. This never throws.
   */
  async reportReceipt(receipt: Receipt): Promise<void> {
    const { manifest } = this;
    const body = JSON.stringify(z.encode(JsonReceipt, receipt).entry.checkpoint);
    for (let attempt = 1; attempt <= REPORT_ATTEMPT_COUNT; attempt++) {
      const response = await fetchAgreedValue(
        manifest,
        (server, signal) =>
          fetchResource(
            server,
            "/v1/checkpoints",
            CheckpointResponse,
            signal,
            manifest.digest,
            body,
          ),
        JSON.stringify,
        AbortSignal.timeout(REPORT_TIMEOUT_MS),
      ).catch(() => null);
      if (response) return;
      await sleep(REPORT_RETRY_DELAY_MS);
    }
  }
}
