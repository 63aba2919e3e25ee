/**
 * What a device accepts from servers about the election and its voter, and how a cast ends: a port
 * of `ruvera.protocol.status_tracker`.
 */

import { bytesToHex, equalBytes } from "../bytes.ts";
import type { ProvenEntry } from "../election/checkpoint.ts";
import type { Credential } from "../election/credentials.ts";
import type { Manifest } from "../election/manifest.ts";
import {
  type Receipt,
  type ReceiptDetails,
  verifyElectionKey,
  verifyVoterReceipt,
} from "../election/receipt.ts";
import { CastClock, isRecent, StatedClock } from "./cast-clock.ts";
import { ElectionContext } from "./context.ts";
import type { Depositor } from "./depositor.ts";
import {
  createDeviceState,
  type DeviceState,
  encodeDeviceState,
  eraseCast,
  eraseDeposits,
} from "./device-state.ts";
import type { FailureReason, FinalStep, Step } from "./device-step.ts";
import type { Period, RefusalReason, Refused, ServerFrame, Welcome } from "./frames.ts";
import { type ServerClaims, verifyRefusal } from "./server-claims.ts";
import {
  type BallotStatus,
  isFinalClose,
  verifyCancellation,
  verifyPeriod,
  verifyWelcome,
} from "./welcome.ts";

/** Updates `state`, and returns it in each Step that must be persisted. */
export class StatusTracker {
  /** The server whose frame is being handled. */
  gatewayName = "";
  status: BallotStatus | null = null;
  isActive = false;
  /** The device replaces these two when it loads a stored state. */
  state: DeviceState;
  clock: CastClock;
  readonly statedClock = new StatedClock();
  /** The choice, which is never stored, and is erased when the cast ends. */
  slotValues: number[] | null = null;
  closesAtS: number;
  dealtAtMs = -Infinity;
  /** By the digest of the ballot's commitment, in hexadecimal. */
  readonly sealedAtMs = new Map<string, number>();

  constructor(
    private readonly manifest: Manifest,
    private readonly credential: Credential,
    public election: ElectionContext | null,
    private readonly claims: ServerClaims,
    private readonly depositor: Depositor,
  ) {
    this.state = createDeviceState(manifest.digest, credential.voterIndex);
    this.clock = new CastClock(this.state);
    this.closesAtS = manifest.closesAtS;
  }

  /** Returns whether voting has opened, by a Welcome or else by this device's clock. */
  hasVotingOpened(): boolean {
    if (this.status?.refusal === "not_open") return false;
    return this.state.began_in_time || Date.now() >= 1000 * this.manifest.opensAtS;
  }

  /** Returns whether the gateway may be withholding the Welcome that opens the ballot. */
  isOpeningOverdue(): boolean {
    const isRefused = this.status?.refusal === "not_open";
    return isRefused && !this.isActive && Date.now() >= 1000 * this.manifest.opensAtS;
  }

  /** Returns null if `welcome` has only set `status`, so that the device may join. */
  async handleWelcome(welcome: Welcome): Promise<Step | null> {
    const { manifest, credential } = this;
    const { period, voterKey, receipt, openingEntry } = welcome;
    const closesAtS = await verifyWelcome(manifest, credential.voterIndex, welcome);
    this.statedClock.recordTime(1000 * closesAtS - welcome.timeUntilCloseMs);
    if (closesAtS < this.closesAtS && !this.isActive) {
      // A recovery can drop an extension, but a server can also omit it.
      if (!this.claims.confirmDenial(closesAtS, this.gatewayName)) return { retryAfterMs: 0 };
      this.claims.discardClaim(closesAtS);
      this.closesAtS = closesAtS;
    }
    this.closesAtS = Math.max(this.closesAtS, closesAtS);
    const isOwnKey = voterKey !== null && equalBytes(voterKey, credential.signingKey.publicKey);
    if (receipt && isOwnKey) return this.acceptReceipt(receipt, period);
    const depositEntry = isOwnKey ? welcome.depositEntry : null;
    if (
      depositEntry &&
      !(await this.depositor.confirmEntry(this.state, depositEntry, this.gatewayName))
    ) {
      return { retryAfterMs: 0, needsAgreement: true };
    }
    if (!this.election && openingEntry) {
      this.election = new ElectionContext(
        manifest,
        await verifyElectionKey(manifest, openingEntry),
      );
    }
    let refusal: RefusalReason | null = null;
    // A join may already hold a seat, so only the answer to its Hello can end it.
    if (!this.state.attempt || !this.isActive) {
      const provenPeriod = await verifyPeriod(manifest, welcome.graceEntry, this.closesAtS);
      if (!isOwnKey) return this.#refuseIfConfirmed("wrong_code", period);
      // One server may omit the voter's receipt, or the extension that superseded the grace.
      if (provenPeriod === "closed" && (!depositEntry || isFinalClose(welcome.graceEntry))) {
        return this.#refuseClosed(welcome.graceEntry, period);
      }
      const isLate = this.clock.hasBegunLate(welcome, this.closesAtS);
      if (isLate && provenPeriod === "grace") return this.#refuseIfConfirmed("too_late", period);
      // Only the refusal needs GraceStarted, which malicious servers can delay.
      if (isLate && period === "grace" && !welcome.graceEntry) return { retryAfterMs: 0 };
    }
    if (!this.state.attempt && period === "before_opening") {
      refusal = "not_open";
      if (!this.#confirmRefusal(refusal)) return { retryAfterMs: 0 };
      if (this.isActive) return this.#refuse(refusal, period);
      this.state.began_at_s = null;
    }
    if (!this.election && !refusal) return { retryAfterMs: 0 };
    this.#setStatus(period, { refusal });
    this.state.began_in_time ||= period !== "before_opening";
    return null;
  }

  /** Ends the cast if `frame` is proven or confirmed, and otherwise asks the next server. */
  async handleRefusal(frame: Refused): Promise<Step> {
    const { reason, entry } = frame;
    if (reason === "cancelled") {
      await verifyCancellation(this.manifest, entry);
      return this.#refuse(reason, "closed");
    }
    await verifyRefusal(this.manifest, this.state, frame, this.closesAtS);
    const hasSentDeposit = this.state.deposit_count > 0;
    if (reason === "closed" && hasSentDeposit) return this.#refuseClosed(entry, null);
    return this.#refuseIfConfirmed(reason, null);
  }

  /** Accepts `receipt` if the ledger has recently held it. */
  async acceptReceipt(receipt: Receipt, period: Period | null): Promise<Step> {
    const details = await verifyVoterReceipt(this.manifest, receipt, this.credential.voterIndex);
    if (!this.#confirmReceipt(details)) return { retryAfterMs: 0, needsAgreement: true };
    if (this.isActive) return this.storeReceipt(receipt, details);
    this.#setStatus(period, { receipt });
    return { isFinalStatus: true };
  }

  /** Ends the cast with the verified `receipt`. */
  storeReceipt(receipt: Receipt, details: ReceiptDetails): FinalStep {
    const state = this.state;
    const isFromThisCast = this.#isFromThisCast(details.commitmentDigest);
    state.cast_digests = isFromThisCast ? [details.commitmentDigest] : [];
    if (receipt !== state.receipt) state.receipt_at_s = Date.now() / 1000;
    state.receipt = receipt;
    state.attempt = state.spare_attempt = state.cast_at_s = this.slotValues = null;
    eraseDeposits(state);
    this.isActive = false;
    const reason = isFromThisCast ? "saved" : "already_voted";
    return { state: encodeDeviceState(state), result: { reason, receipt, details } };
  }

  /** Ends the cast without a receipt. */
  finishCast(reason: FailureReason): FinalStep {
    this.slotValues = null;
    this.isActive = false;
    eraseCast(this.state);
    if (reason === "closed") {
      // No seat can still be counted, but a recovery may reopen voting after its release.
      if (this.state.attempt?.seat) this.state.exposure_count += 1;
      this.state.attempt = null;
    }
    return { state: encodeDeviceState(this.state), result: { reason } };
  }

  /** Processes only the receipt or the deposit, if any, in a server's answer to Open. */
  async handleLookUp(frame: ServerFrame): Promise<Step> {
    if (frame.tag !== "welcome" || !frame.voterKey) return {};
    if (!equalBytes(frame.voterKey, this.credential.signingKey.publicKey)) return {};
    if (frame.receipt) return this.acceptReceipt(frame.receipt, frame.period);
    if (frame.depositEntry)
      await this.depositor.confirmEntry(this.state, frame.depositEntry, this.gatewayName);
    return {};
  }

  /** A deposit of any cast may be counted until the election closes. */
  #refuseClosed(entry: ProvenEntry | null, period: Period | null): Step {
    if (this.state.deposit_count > 0 && !isFinalClose(entry)) return { retryAfterMs: 0 };
    return this.#refuseIfConfirmed("closed", period);
  }

  #refuseIfConfirmed(reason: RefusalReason, period: Period | null): Step {
    return this.#confirmRefusal(reason) ? this.#refuse(reason, period) : { retryAfterMs: 0 };
  }

  /** Counts one server's refusal, and returns whether an honest server is among those. */
  #confirmRefusal(reason: RefusalReason): boolean {
    return (
      this.claims.confirmDenial(reason, this.gatewayName) ||
      (reason === "not_open" && Date.now() < 1000 * this.manifest.opensAtS)
    );
  }

  /**
   * Counts one server's receipt, and returns whether the ledger has recently held its entry.
   *
   * A receipt that a recovery has dropped still verifies. That of a recent deal is new, and so is
   * one with the random commitment of a recently sealed ballot.
   */
  #confirmReceipt({ clusterId, commitmentDigest, ledgerIndex }: ReceiptDetails): boolean {
    if (isRecent(this.sealedAtMs.get(bytesToHex(commitmentDigest)) ?? -Infinity)) return true;
    const seat = this.state.attempt?.seat;
    if (seat && equalBytes(seat.cluster.clusterId, clusterId) && isRecent(this.dealtAtMs))
      return true;
    const claim = `${ledgerIndex}/${bytesToHex(clusterId)}`;
    return this.claims.confirmProof(claim, this.gatewayName);
  }

  #refuse(refusal: RefusalReason, period: Period | null): Step {
    this.#setStatus(period, { refusal });
    if (refusal === "not_open") this.state.began_at_s = null;
    // A slow clock must not admit the next cast.
    if (refusal === "too_late") {
      this.state.began_at_s = Math.max(this.clock.getBeginTimeS(), this.closesAtS);
    }
    if (refusal === "closed" || refusal === "cancelled") eraseDeposits(this.state);
    return this.isActive ? this.finishCast(refusal) : { isFinalStatus: true };
  }

  #setStatus(period: Period | null, fields?: Partial<BallotStatus>): void {
    this.status = { period, closesAtS: this.closesAtS, receipt: null, refusal: null, ...fields };
  }

  #isFromThisCast(commitmentDigest: Uint8Array): boolean {
    return this.state.cast_digests.some((digest) => equalBytes(digest, commitmentDigest));
  }
}
