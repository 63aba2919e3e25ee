/** Everything that the voter page does with a code, a choice or a receipt. It runs in a worker. */

import { bytesToHex } from "../bytes.ts";
import { ServerRotation } from "../client/failover.ts";
import { fetchCertificate } from "../client/final-data.ts";
import { fetchFinalStatus } from "../client/final-lookup.ts";
import { Lookup } from "../client/lookup.ts";
import { sleep } from "../client/timers.ts";
import { hashFields } from "../crypto/hashing.ts";
import { extractCode, parseCode } from "../election/credentials.ts";
import type { Manifest } from "../election/manifest.ts";
import type { Answers } from "../election/question.ts";
import { decodeReceipt } from "../election/receipt.ts";
import { MISMATCH_REFUSALS } from "../protocol/server-claims.ts";
import type { RefusalReason } from "../protocol/frames.ts";
import type { BallotStatus } from "../protocol/welcome.ts";
import { checkCount, checkReceiptFile, type ReceiptCheck } from "./receipt-check.ts";
import {
  describeError,
  describeRecord,
  describeRefusal,
  type OutcomeView,
  type Schedule,
  type SessionState,
  type SessionView,
} from "./views.ts";
import { minimizeStates, VoterRunner } from "./voter-runner.ts";

const CODE_SUFFIX_LENGTH = 4;
const FINAL_LOOKUP_INTERVAL_MS = 15_000;
// A slow phone has its status by then, unless the servers are overloaded or unreachable.
const STATUS_TIMEOUT_MS = 4000;
// A cancelled election has final files before its closing time. They must precede the ballot.
const EARLY_FINAL_LOOKUP_DELAY_MS = STATUS_TIMEOUT_MS - 500;
// A grace lasts at most an hour, and outages pause it for at most another.
const MAX_PAUSED_GRACE_S = 7200;

/** `open` and `cast` report their progress and their outcome to `updateState`. */
export class VoterSession {
  readonly #lookup: Lookup;
  #runner: VoterRunner | undefined;
  #memberTag: string | undefined;
  #lastView: SessionView | undefined;
  #verifiedSchedule: Schedule | undefined;
  #reportedSchedule: Schedule | undefined;
  /** While no operation runs, the view to show if the servers allow a cast. */
  #idleView: SessionView | undefined;
  #statusRequest = new AbortController();
  /** Whether the member has asked for the ballot in spite of a pending deposit. */
  #isVotingAgain = false;

  constructor(
    private readonly manifest: Manifest,
    private readonly siteUrl: string,
    private readonly updateState: (changes: Partial<SessionState>) => void,
    private readonly loadLatestCastId: () => Promise<string | null>,
  ) {
    this.#lookup = new Lookup(manifest, new ServerRotation(manifest.servers));
  }

  /** Returns whether this browser has every API that a cast needs and that has no fallback. */
  isSupported(): boolean {
    return "subtle" in crypto && "locks" in navigator && "throwIfAborted" in AbortSignal.prototype;
  }

  /**
   * Checks `code`, then shows its receipt, resumes its unfinished cast or shows the ballot.
   * `castId` is that of this tab's last call of `cast`, in any page load.
   */
  open(code: string, castId: string | undefined): Promise<void> {
    return this.#reportErrors(async () => {
      this.#leaveIdleView();
      const runner = await this.#selectMember(code);
      runner.confirmedCastId = castId;
      const isCountFinal = this.#detectFinalCount(runner);
      const outcome = await runner.resume();
      minimizeStates(runner.storageKey).catch(console.error);
      // The final files have the outcome of a cast that no server has answered.
      const isSuperseded =
        outcome?.kind === "failure" && outcome.reason === "no_receipt" && (await isCountFinal);
      await this.#showOutcome(runner, isSuperseded ? null : outcome);
    });
  }

  /** Shows the receipt of an earlier page load, unless its ballot is no longer in the count. */
  restoreOutcome(view: OutcomeView): Promise<void> {
    return this.#reportErrors(async () => {
      const receipt = decodeReceipt(view.receipt.fileContent);
      const verdict = await checkCount(this.#lookup, this.siteUrl, receipt);
      this.#showView(
        verdict === "dropped" || verdict === "cancelled"
          ? { kind: "failure", reason: verdict }
          : { ...view, isUnchecked: verdict === "unchecked" },
      );
    });
  }

  cast(answers: Answers, castId: string): Promise<void> {
    return this.#reportErrors(async () => {
      const runner = this.#runner;
      if (!runner) throw new Error("no voting code has been opened");
      this.#leaveIdleView();
      await this.#showOutcome(runner, await runner.cast(answers, castId));
    });
  }

  /**
   * Takes one server's unproven `schedule` into account. It never decides whether a member can
   * cast: for an idle member, a difference only makes the client request a verified status.
   */
  async followSchedule(schedule: Schedule): Promise<void> {
    this.#reportedSchedule = schedule;
    const [runner, verified] = [this.#runner, this.#verifiedSchedule];
    const isChanged =
      verified?.period !== schedule.period || verified.closesAtS !== schedule.closesAtS;
    // Another device's cluster may end after the grace does.
    const isPending =
      schedule.period === "closed" &&
      this.#lastView?.kind === "failure" &&
      this.#lastView.reason === "too_late";
    if (!runner || !this.#idleView) {
      this.updateState({ schedule });
    } else if (this.#lastView?.kind === "pending_deposit" && runner.client.device.status) {
      // A gateway sends no receipt to an idle connection.
      runner.client.close();
      await this.#followStatus(runner, this.#idleView).catch(console.error);
    } else if (isChanged || isPending) {
      await this.#followStatus(runner, this.#idleView).catch(console.error);
    }
  }

  /** Shows the ballot to a member whose deposit is pending. */
  showBallot(): Promise<void> {
    return this.#reportErrors(async () => {
      this.#isVotingAgain = true;
      if (this.#runner) await this.#showOutcome(this.#runner, null);
    });
  }

  /** Continues in this tab a cast that another tab is running. */
  takeOver(): void {
    this.#runner?.lock.takeOver();
  }

  /** Deletes from this device what it no longer needs of any member. */
  async finish(): Promise<void> {
    // The cast of a member who may leave still holds the lock of its state.
    if (this.#lastView?.kind === "deposited") await this.#runner?.stop().catch(console.error);
    await minimizeStates().catch(console.error);
  }

  checkReceipt(file: Blob): Promise<ReceiptCheck> {
    return checkReceiptFile(this.#lookup, this.siteUrl, file);
  }

  async #selectMember(code: string): Promise<VoterRunner> {
    const credential = await parseCode(code, this.manifest.electionId);
    const tag = bytesToHex(hashFields("member-tag", credential.stateSecret));
    // A refusal is stale once the member asks again.
    if (tag !== this.#memberTag || this.#runner?.client.device.status?.refusal) {
      this.#runner?.client.close();
    }
    if (tag !== this.#memberTag || !this.#runner) {
      this.#memberTag = tag;
      const showView = this.#showView.bind(this);
      this.#runner = new VoterRunner(this.#lookup, credential, showView, this.loadLatestCastId);
    }
    this.#showView(
      { kind: "loading" },
      {
        member: { tag, codeSuffix: extractCode(code).slice(-CODE_SUFFIX_LENGTH) },
        record: "unknown",
      },
    );
    return this.#runner;
  }

  /** Ends a resumed cast if the site has its final files, since the servers may be gone. */
  async #detectFinalCount({ client }: VoterRunner): Promise<boolean> {
    if (Date.now() < 1000 * this.manifest.closesAtS) return false;
    const certificate = await fetchCertificate(this.manifest, this.siteUrl).catch(() => null);
    client.device.isCountFinal = certificate !== null;
    return client.device.isCountFinal;
  }

  /** Shows `outcome`, or else the ballot, for as long as the servers still allow a cast. */
  async #showOutcome(runner: VoterRunner, outcome: SessionView | null): Promise<void> {
    const isPending = outcome?.kind === "pending_deposit";
    const record = describeRecord(runner.client.device.depositProof);
    this.#showView(outcome ?? { kind: "loading" }, isPending ? { record } : {});
    if (isPending) {
      // A recovery may drop the deposit.
      this.#idleView = { kind: "failure", reason: "no_receipt" };
      return this.#followStatus(runner, this.#idleView);
    }
    if (outcome && (outcome.kind !== "failure" || outcome.reason === "revoked")) return;
    // The opening or an extension supersedes these outcomes.
    const isTemporary = !outcome || ["not_open", "closed", "too_late"].includes(outcome.reason);
    this.#idleView = isTemporary ? { kind: "ballot" } : outcome;
    await this.#followStatus(runner, this.#idleView);
  }

  #leaveIdleView(): void {
    this.#isVotingAgain = false;
    this.#idleView = undefined;
    this.#statusRequest.abort();
  }

  /** Shows `idleView`, a refusal or a receipt, according to each status of the member. */
  async #followStatus(runner: VoterRunner, idleView: SessionView): Promise<void> {
    const { client } = runner;
    const showStatus = (status: BallotStatus) =>
      void this.#reportErrors(async () => {
        // The connection stays open while a cast waits for the lock.
        if (this.#idleView !== idleView) return;
        const { receipt } = status;
        runner.saveBeginTime().catch(console.error);
        if (receipt) this.#leaveIdleView();
        const view = receipt ? await runner.resume(receipt) : this.#describeStatus(runner, status);
        const { period, closesAtS } = status;
        this.#verifiedSchedule = { period, closesAtS };
        // The servers refuse a postal voter before they state a period or an extension.
        const reported =
          status.refusal === "postal" && !period ? this.#reportedSchedule : undefined;
        const schedule = reported ?? this.#verifiedSchedule;
        const record = describeRecord(client.device.depositProof);
        this.#showView(view ?? idleView, { schedule, record });
      });
    this.#statusRequest.abort();
    const controller = (this.#statusRequest = new AbortController());
    void this.#showBallotAfterTimeout(runner, idleView, controller.signal);
    const [status, isFinal] = await Promise.race([
      client
        .open(showStatus)
        .then(async (item) => [await this.#replaceMismatch(runner, item), false] as const),
      this.#waitForFinalStatus(runner, controller.signal).then((item) => [item, true] as const),
    ]).catch((error: unknown) => {
      // A cast takes over the connection, and may end it before any status arrives.
      if (!controller.signal.aborted) throw error;
      return [null, false] as const;
    });
    if (!status || controller.signal.aborted) return;
    controller.abort();
    showStatus(status);
    if (isFinal) client.close();
  }

  /** Prefers the site's final files to `status` if the servers now run another election. */
  async #replaceMismatch({ client }: VoterRunner, status: BallotStatus): Promise<BallotStatus> {
    if (!MISMATCH_REFUSALS.includes(status.refusal)) return status;
    return fetchFinalStatus(this.manifest, this.siteUrl, client.device.credential).catch(
      () => status,
    );
  }

  /**
   * Overloaded servers cannot afford a handshake for every page, and a choice needs none. A later
   * status, or the cast, still reports any refusal or earlier receipt.
   */
  async #showBallotAfterTimeout(
    { client }: VoterRunner,
    ballotView: SessionView,
    signal: AbortSignal,
  ): Promise<void> {
    const startS = Date.now() / 1000;
    await sleep(STATUS_TIMEOUT_MS, signal);
    if (client.device.isCountFinal) return;
    const { closesAtS } = this.#reportedSchedule ?? this.manifest;
    const graceS = startS >= closesAtS && client.device.hasBegunInTime() ? MAX_PAUSED_GRACE_S : 0;
    const isOpen = this.manifest.opensAtS <= startS && startS < closesAtS + graceS;
    if (isOpen && !signal.aborted && this.#lastView?.kind === "loading") this.#showView(ballotView);
  }

  /** Returns null if the member can cast, and has no deposit to be told of. */
  #describeStatus({ client }: VoterRunner, { refusal, period }: BallotStatus): SessionView | null {
    const isPending = client.device.depositProof && (!refusal || refusal === "too_late");
    const canVoteAgain = !refusal && period !== "closed";
    if (isPending && !(canVoteAgain && this.#isVotingAgain)) {
      return { kind: "pending_deposit", canVoteAgain };
    }
    return refusal && this.#describeRefusal(refusal);
  }

  /** Keeps the outcome "closed", which also says that the member's cast was not saved. */
  #describeRefusal(refusal: RefusalReason): SessionView {
    const view = this.#lastView;
    const isConfirmed = refusal === "closed" && view?.kind === "failure" && view.reason === refusal;
    return isConfirmed ? view : describeRefusal(refusal);
  }

  /** Polls the site's final files, since the servers may be gone. Returns null once `signal` aborts. */
  async #waitForFinalStatus(
    { client }: VoterRunner,
    signal: AbortSignal,
  ): Promise<BallotStatus | null> {
    if (Date.now() < 1000 * this.manifest.closesAtS)
      await sleep(EARLY_FINAL_LOOKUP_DELAY_MS, signal);
    while (!signal.aborted) {
      try {
        return await fetchFinalStatus(this.manifest, this.siteUrl, client.device.credential);
      } catch (error) {
        console.info("The final files are unavailable:", error);
      }
      await sleep(FINAL_LOOKUP_INTERVAL_MS, signal);
    }
    return null;
  }

  #showView(view: SessionView, changes: Partial<SessionState> = {}): void {
    this.updateState({
      // The page leaves the ballot before `cast` arrives here, and must not be sent back to it.
      ...(view !== this.#lastView && { view }),
      ...changes,
    });
    this.#lastView = view;
  }

  async #reportErrors(runOperation: () => Promise<void>): Promise<void> {
    try {
      await runOperation();
    } catch (error) {
      this.#showView(describeError(error));
    }
  }
}
