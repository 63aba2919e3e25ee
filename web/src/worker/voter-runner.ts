/** Runs one member's client under the lock that the tabs of a browser share. */

import { bytesToHex } from "../bytes.ts";
import type { Lookup } from "../client/lookup.ts";
import { listStateKeys, StateStore, SupersededError } from "../client/state-store.ts";
import { TabLock } from "../client/tab-lock.ts";
import { type CastOptions, VoterClient } from "../client/voter.ts";
import type { Credential } from "../election/credentials.ts";
import type { Receipt } from "../election/receipt.ts";
import { minimizeDeviceState } from "../protocol/device-state.ts";
import type { CastResult } from "../protocol/device.ts";
import { describeResult, type SessionView } from "./views.ts";

type Task = (options: CastOptions) => Promise<CastResult | null>;

/** Each method returns its outcome, or null if the member has no cast and no receipt. */
export class VoterRunner {
  readonly client: VoterClient;
  readonly storageKey: string;
  readonly lock: TabLock;

  constructor(
    lookup: Lookup,
    credential: Credential,
    private readonly showProgress: (view: SessionView) => void,
  ) {
    this.client = new VoterClient(lookup, credential);
    this.storageKey = `${bytesToHex(lookup.manifest.digest)}/${bytesToHex(credential.signingKey.publicKey)}`;
    this.lock = new TabLock(this.storageKey);
  }

  cast(choice: number): Promise<SessionView | null> {
    return this.#runTask((options) => this.client.cast(choice, options));
  }

  /** Finishes what the stored state has begun. */
  resume(fetchedReceipt: Receipt | null = null): Promise<SessionView | null> {
    const { client } = this;
    return this.#runTask(async (options) => {
      const receipt = client.device.storedReceipt ?? fetchedReceipt;
      if (!receipt) return client.device.isCasting ? client.resume(options) : null;
      return (await client.persistStep(await client.device.handleReceipt(receipt))).result;
    });
  }

  async #runTask(task: Task): Promise<SessionView | null> {
    const runLocked = async (signal: AbortSignal) => {
      const store = new StateStore(this.storageKey);
      await this.client.load(store, (await store.claim())?.data ?? null);
      return task({
        signal,
        onProgress: (progress) => {
          if (!signal.aborted) this.showProgress({ kind: "casting", ...progress });
        },
      });
    };
    try {
      const result = await this.lock.runExclusive(runLocked, () => {
        this.showProgress({ kind: "other_tab" });
      });
      // The tabs that already wait for the lock read the receipt before it is deleted.
      if (result && "receipt" in result) minimizeState(this.storageKey, {}).catch(console.error);
      return result && describeResult(result);
    } catch (error) {
      if (!(error instanceof SupersededError)) throw error;
      return this.#followSuccessor();
    }
  }

  /** Waits for the tab that took over, which may have cast another choice than this one. */
  async #followSuccessor(): Promise<SessionView> {
    const ownFingerprints = this.client.device.castDigests.map((digest) => bytesToHex(digest));
    const view = (await this.resume()) ?? { kind: "failure", reason: "no_receipt" };
    const isOtherBallot =
      view.kind === "saved" && !ownFingerprints.includes(view.receipt.fingerprint);
    return isOtherBallot ? { ...view, kind: "already_voted" } : view;
  }
}

/** Reduces each state but `keptKey` and those in use to what protects an uncounted ballot. */
export async function minimizeStates(keptKey?: string): Promise<void> {
  const keys = (await listStateKeys()).filter((key) => key !== keptKey);
  await Promise.all(keys.map((key) => minimizeState(key, { ifAvailable: true })));
}

async function minimizeState(key: string, lockOptions: LockOptions): Promise<void> {
  await navigator.locks.request(key, lockOptions, async (lock) => {
    if (lock) await new StateStore(key).shrink(minimizeDeviceState);
  });
}
