/** Everything that the voter page does with a code, a choice or a receipt. It runs in a worker. */

import { bytesToHex } from "../bytes.ts";
import { ServerRotation, UnreachableError } from "../client/failover.ts";
import { Lookup } from "../client/lookup.ts";
import { StateStore, StorageError, SupersededError } from "../client/state-store.ts";
import { TabLock } from "../client/tab-lock.ts";
import { sleep } from "../client/timers.ts";
import { CAST_TIMEOUT_MS, VoterClient } from "../client/voter.ts";
import { importKeyPair } from "../crypto/key-pair.ts";
import { type Credential, InvalidCodeError, parseCode } from "../election/credentials.ts";
import type { Manifest } from "../election/manifest.ts";
import { decodeReceipt, type Receipt, verifyReceipt } from "../election/receipt.ts";
import { VerificationError } from "../errors.ts";
import { ElectionContext } from "../protocol/context.ts";
import { Device } from "../protocol/device.ts";
import { describeReceipt, describeResult, type ReceiptView, type SessionView } from "./views.ts";

interface Voter {
  election: ElectionContext;
  credential: Credential;
  storageKey: string;
  lock: TabLock;
}

type Task = (client: VoterClient, stateAgeMs: number) => Promise<SessionView>;

/** `open` and `cast` report their progress and their outcome to `showView`. */
export class VoterSession {
  readonly #lookup: Lookup;
  #voter: Voter | null = null;

  constructor(
    private readonly manifest: Manifest,
    private readonly showView: (view: SessionView) => void,
  ) {
    this.#lookup = new Lookup(manifest, new ServerRotation(manifest.servers));
  }

  /** Returns whether this browser has every API that a cast needs. */
  async isSupported(): Promise<boolean> {
    try {
      await importKeyPair("Ed25519", new Uint8Array(32).fill(1));
      await importKeyPair("X25519", new Uint8Array(32).fill(1));
      return "locks" in navigator && "any" in AbortSignal;
    } catch {
      return false;
    }
  }

  /** Checks `code`, then shows its receipt, resumes its unfinished cast or shows the ballot. */
  open(code: string): Promise<void> {
    return this.#showOutcome(async () => {
      const credential = await parseCode(code);
      this.showView({ kind: "loading" });
      if (!(await this.#lookup.isOnRoll(credential))) return { kind: "code", defect: "unknown" };
      const electionKey = await this.#lookup.fetchElectionKey();
      if (!electionKey) return { kind: "failure", reason: "not_open" };
      // Without a majority no server can deny that a receipt exists. A cast finds it later.
      const receipt = await this.#lookup.fetchReceipt(credential.voterIndex).catch(() => null);
      const election = new ElectionContext(this.manifest, electionKey);
      const storageKey = [this.manifest.digest, credential.signingKey.publicKey]
        .map((part) => bytesToHex(part))
        .join("/");
      this.#voter = { election, credential, storageKey, lock: new TabLock(storageKey) };
      if (!receipt) void precomputeCoefficients(election);
      return this.#runDevice(createResumeTask(receipt, { kind: "ballot" }));
    });
  }

  cast(choice: number): Promise<void> {
    return this.#showOutcome(() =>
      this.#runDevice(async (client) => describeResult(await client.cast(choice))),
    );
  }

  /** Continues in this tab a cast that another tab is running. */
  takeOver(): void {
    this.#voter?.lock.takeOver();
  }

  /** Deletes the stored state. Call it only after a receipt: until then it protects the ballot. */
  async eraseState(): Promise<void> {
    if (this.#voter) await new StateStore(this.#voter.storageKey).erase();
  }

  /** Returns what the receipt file `text` proves, or null if it is invalid for this election. */
  async checkReceipt(text: string): Promise<ReceiptView | null> {
    try {
      const receipt = decodeReceipt(text);
      return describeReceipt(receipt, await verifyReceipt(this.manifest, receipt));
    } catch (error) {
      if (error instanceof VerificationError) return null;
      throw error;
    }
  }

  async #runDevice(task: Task): Promise<SessionView> {
    if (!this.#voter) throw new Error("no voting code has been opened");
    const { election, credential, storageKey, lock } = this.#voter;
    let device: Device | undefined;
    const runTask = async (signal: AbortSignal) => {
      const store = new StateStore(storageKey);
      const state = await store.claim();
      device = new Device(election, credential, state?.data ?? null);
      const client = new VoterClient(device, store, this.#lookup, signal, (progress) => {
        if (!signal.aborted) this.showView({ kind: "casting", ...progress });
      });
      return task(client, Date.now() - (state?.savedAtMs ?? 0));
    };
    try {
      return await lock.runExclusive(runTask, () => {
        this.showView({ kind: "other_tab" });
      });
    } catch (error) {
      if (!(error instanceof SupersededError)) throw error;
      return this.#followSuccessor(device?.castDigests ?? []);
    }
  }

  /** Waits for the tab that took over, which may have cast another choice than this one. */
  async #followSuccessor(ownDigests: readonly Uint8Array[]): Promise<SessionView> {
    const view = await this.#runDevice(
      createResumeTask(null, { kind: "failure", reason: "no_receipt" }),
    );
    if (view.kind !== "saved") return view;
    const isOwnBallot = ownDigests.some(
      (digest) => bytesToHex(digest) === view.receipt.fingerprint,
    );
    return isOwnBallot ? view : { ...view, kind: "already_voted" };
  }

  async #showOutcome(runOperation: () => Promise<SessionView>): Promise<void> {
    this.showView(await runOperation().catch(describeError));
  }
}

/** Returns a task that finishes what the stored state has begun, or else shows `idleView`. */
function createResumeTask(fetchedReceipt: Receipt | null, idleView: SessionView): Task {
  return async (client, stateAgeMs) => {
    const { device } = client;
    const receipt = device.storedReceipt ?? fetchedReceipt;
    if (receipt) {
      const step = await client.persistStep(await device.handleReceipt(receipt));
      return describeResult(step.result);
    }
    if (!device.isCasting) return idleView;
    if (stateAgeMs < CAST_TIMEOUT_MS) return describeResult(await client.resume());
    // The voter was last told that this ballot is not saved, and may since have decided otherwise.
    return describeResult((await client.persistStep(device.giveUp())).result);
  };
}

/** Computes the commitments of the deal while the voter reads, since clustermates wait for it. */
async function precomputeCoefficients(election: ElectionContext): Promise<void> {
  do await sleep(0);
  while (election.precomputeCoefficients());
}

function describeError(error: unknown): SessionView {
  if (error instanceof InvalidCodeError) return { kind: "code", defect: error.defect };
  if (error instanceof UnreachableError) return { kind: "failure", reason: "unreachable" };
  console.error(error);
  // A browser that blocks site data refuses the Web Lock with a SecurityError.
  const isBlocked = error instanceof DOMException && error.name === "SecurityError";
  return {
    kind: "failure",
    reason: isBlocked || error instanceof StorageError ? "storage" : "internal",
  };
}
