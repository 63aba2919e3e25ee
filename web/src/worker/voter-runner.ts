/** Runs one member's client under the lock that the tabs of a browser share. */

import { bytesToHex } from "../bytes.ts";
import { ExposureHistory, minimizeState } from "../client/exposure-history.ts";
import type { Lookup } from "../client/lookup.ts";
import { listStateKeys, StateStore, SupersededError } from "../client/state-store.ts";
import { LockTimeoutError, TabLock } from "../client/tab-lock.ts";
import { sleep } from "../client/timers.ts";
import { type CastOptions, type CastProgress, VoterClient } from "../client/voter.ts";
import type { Credential } from "../election/credentials.ts";
import type { Answers } from "../election/question.ts";
import type { Receipt } from "../election/receipt.ts";
import { decodeDeviceState } from "../protocol/device-state.ts";
import { CAST_TIMEOUT_MS } from "../protocol/cast-clock.ts";
import type { CastResult } from "../protocol/device-step.ts";
import { describeDeposit, describeResult, type SessionView } from "./views.ts";

// A running tab has its outcome by then. With the last look-up, this stays under 5 minutes.
const TAKEOVER_AGE_MS = CAST_TIMEOUT_MS + 6000;
const RECEIPT_POLL_INTERVAL_MS = 15_000;
// A running tab gets its receipt, and releases the lock, within this time of a look-up's.
const RECEIPT_DELIVERY_MS = 3000;

type Task = (options: CastOptions) => Promise<CastResult | null>;

/** Each method returns its outcome, or null if the member has no cast and no receipt. */
export class VoterRunner {
  readonly client: VoterClient;
  readonly storageKey: string;
  readonly lock: TabLock;
  readonly #history: ExposureHistory;
  readonly #stopController = new AbortController();
  /** Whether another tab has taken the lock since this tab's last cast. */
  #wasSuperseded = false;
  /** The cast that the member confirmed last in this tab. */
  confirmedCastId: string | undefined;
  /** By cast id. Another tab may replace or delete the stored state, and a write may fail. */
  readonly #castDigests = new Map<string, Set<string>>();

  constructor(
    private readonly lookup: Lookup,
    credential: Credential,
    private readonly showProgress: (view: SessionView) => void,
    private readonly loadLatestCastId: () => Promise<string | null>,
  ) {
    this.client = new VoterClient(lookup, credential);
    this.storageKey = `${bytesToHex(lookup.manifest.digest)}/${bytesToHex(credential.signingKey.publicKey)}`;
    this.lock = new TabLock(this.storageKey);
    this.#history = new ExposureHistory(lookup.manifest.digest, credential, this.storageKey);
  }

  cast(answers: Answers, castId: string): Promise<SessionView | null> {
    const confirmation = { castId, timeMs: performance.now(), wallTimeMs: Date.now() };
    this.confirmedCastId = castId;
    this.#castDigests.set(castId, new Set());
    this.#wasSuperseded = false;
    const task: Task = (options) => this.client.cast(answers, options, confirmation);
    return this.#runTask(confirmation.timeMs, task, { hasChoice: true });
  }

  /** Finishes what the stored state has begun. The wait for the lock counts from `startMs`. */
  resume(
    fetchedReceipt: Receipt | null = null,
    startMs = performance.now(),
  ): Promise<SessionView | null> {
    const { client } = this;
    return this.#runTask(startMs, async (options) => {
      const receipt = client.device.storedReceipt ?? fetchedReceipt;
      if (!receipt) return client.device.isCasting ? client.resume(options) : null;
      return (await client.persistStep(await client.device.handleReceipt(receipt))).result;
    });
  }

  /** Ends the running cast without an outcome, waits for its lock, and minimizes its state. */
  async stop(): Promise<void> {
    this.#stopController.abort();
    await this.#minimizeState();
  }

  /** Stores what a status has shown about when the member began. This needs no lock. */
  saveBeginTime(): Promise<void> {
    return new StateStore(this.storageKey).update((data) =>
      this.client.device.recordBeginTime(data),
    );
  }

  /** The device discards a stored receipt, and that may be the only proof of a rollback. */
  async #reportStoredReceipt(data: Uint8Array | null): Promise<void> {
    const receipt = data && decodeDeviceState(data).receipt;
    if (receipt) await this.lookup.reportReceipt(receipt);
  }

  async #minimizeState(): Promise<void> {
    await navigator.locks.request(this.storageKey, () => minimizeState(this.storageKey));
  }

  async #runTask(
    startMs: number,
    task: Task,
    { hasChoice = false } = {},
  ): Promise<SessionView | null> {
    const wait = { hasStarted: false, controller: new AbortController() };
    const runLocked = async (signal: AbortSignal) => {
      wait.controller.abort();
      const store = new StateStore(this.storageKey);
      let data: Uint8Array | null = null;
      try {
        data = (await store.claim())?.data ?? null;
        this.#reportStoredReceipt(data).catch(console.error);
        data = await this.#history.restoreExposureCount(data);
      } catch (error) {
        this.client.continueWithoutStorage(error);
      }
      this.#recordCastDigests();
      await this.client.load(store, data);
      return task({
        signal: AbortSignal.any([signal, this.#stopController.signal]),
        onProgress: (progress) => {
          if (!signal.aborted) this.showProgress(this.#describeProgress(progress));
        },
      });
    };
    const showWait = () => {
      wait.hasStarted = true;
      this.showProgress({ kind: "other_tab", hasChoice });
      this.#takeOverCountedCast(wait.controller.signal).catch(console.error);
      this.#takeOverExpiredCast(wait.controller.signal).catch(console.error);
    };
    const noReceipt = { kind: "failure", reason: "no_receipt" } as const;
    try {
      const timeoutMs = Math.max(Math.round(startMs + CAST_TIMEOUT_MS - performance.now()), 0);
      const result = await this.lock.runExclusive(runLocked, showWait, timeoutMs);
      // The tabs that already wait for the lock read the receipt before it is deleted.
      if (result && "receipt" in result) this.#minimizeState().catch(console.error);
      if (result) return describeResult(result, await this.#findConfirmedDigests());
      // The other tab's cast has ended without a receipt.
      return wait.hasStarted && this.client.device.castId !== null ? noReceipt : null;
    } catch (error) {
      if (this.#stopController.signal.aborted) return { kind: "loading" };
      if (error instanceof LockTimeoutError) return noReceipt;
      if (!(error instanceof SupersededError)) throw error;
      this.#wasSuperseded = true;
      return (await this.resume(null, startMs)) ?? noReceipt;
    } finally {
      wait.controller.abort();
    }
  }

  #recordCastDigests(): void {
    const { castId, castDigests } = this.client.device;
    if (castId === null) return;
    const knownDigests = this.#castDigests.get(castId) ?? [];
    this.#castDigests.set(castId, new Set([...knownDigests, ...castDigests.map(bytesToHex)]));
  }

  /** Returns the digests of this tab's last cast or, if it has none, of this browser's. */
  async #findConfirmedDigests(): Promise<Set<string> | undefined> {
    this.#recordCastDigests();
    const castId = this.confirmedCastId ?? (await this.loadLatestCastId());
    return castId === null ? undefined : this.#castDigests.get(castId);
  }

  #describeProgress(progress: CastProgress): SessionView {
    const { depositProof, castId } = this.client.device;
    if (!depositProof) return { kind: "casting", ...progress };
    return describeDeposit(depositProof, (this.confirmedCastId ?? castId) === castId);
  }

  /** Takes the lock if its holder, which may be suspended, ignores the member's receipt. */
  async #takeOverCountedCast(signal: AbortSignal): Promise<void> {
    const { voterIndex } = this.client.device.credential;
    // Two tabs must not take turns forever.
    while (!signal.aborted && !this.#wasSuperseded) {
      const receipt = await this.lookup
        .fetchReceipt(voterIndex, RECEIPT_POLL_INTERVAL_MS)
        .catch(() => null);
      if (receipt) break;
      await sleep(RECEIPT_POLL_INTERVAL_MS, signal);
    }
    await sleep(RECEIPT_DELIVERY_MS, signal);
    if (!signal.aborted && !this.#wasSuperseded) this.lock.takeOver();
  }

  /** Takes the lock if its holder, which may be suspended, misses the deadline of its cast. */
  async #takeOverExpiredCast(signal: AbortSignal): Promise<void> {
    const readCastTimeS = async () => {
      const data = await new StateStore(this.storageKey).read();
      return data && decodeDeviceState(data).cast_at_s;
    };
    const castAtS = await readCastTimeS();
    if (castAtS === null) return;
    const delayMs = 1000 * castAtS + TAKEOVER_AGE_MS - Date.now();
    // The tab that took the lock is resolving that cast, and two tabs must not take turns forever.
    if (delayMs <= 0 && this.#wasSuperseded) return;
    await sleep(Math.max(delayMs, 0), signal);
    const isUnchanged = !signal.aborted && (await readCastTimeS()) === castAtS;
    if (isUnchanged) this.lock.takeOver();
  }
}

/** Reduces each state but `keptKey` and those in use to what an uncounted member needs. */
export async function minimizeStates(keptKey?: string): Promise<void> {
  const keys = (await listStateKeys()).filter((key) => key !== keptKey);
  await Promise.all(keys.map(minimizeUnusedState));
}

async function minimizeUnusedState(key: string): Promise<void> {
  await navigator.locks.request(key, { ifAvailable: true }, async (lock) => {
    if (lock) await minimizeState(key);
  });
}
