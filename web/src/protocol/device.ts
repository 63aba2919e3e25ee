/** The state machine of a voter's device: a port of `ruvera.protocol.device`. */

import { bytesToHex, EMPTY_BYTES, equalBytes } from "../bytes.ts";
import { getWindowTable } from "../crypto/fixed-base.ts";
import { BASE, type Point, VALUE_GENERATOR } from "../crypto/group.ts";
import { getSigningKey, signMessage } from "../crypto/signing.ts";
import { encodeAnswers } from "../election/ballot-layout.ts";
import { verifyProvenEntry } from "../election/checkpoint.ts";
import type { Credential } from "../election/credentials.ts";
import { verifyDepositProof } from "../election/deposit-proof.ts";
import type { Manifest } from "../election/manifest.ts";
import type { Answers } from "../election/question.ts";
import { type Receipt, verifyVoterReceipt } from "../election/receipt.ts";
import { VerificationError } from "../errors.ts";
import { CAST_TIMEOUT_MS, CastClock, isRecent } from "./cast-clock.ts";
import type { ElectionContext } from "./context.ts";
import { declineRoster } from "./decline.ts";
import {
  canDeal,
  Depositor,
  type DepositProof,
  findDeposit,
  getDepositKind,
  isOwnDeposit,
  listDepositDigests,
} from "./depositor.ts";
import {
  type Attempt,
  copyBeginTime,
  createDeviceState,
  decryptSecrets,
  type DeviceState,
  encodeDeviceState,
  eraseCast,
  loadDeviceState,
  type Seat,
} from "./device-state.ts";
import type { FinalStep, Stage, Step } from "./device-step.ts";
import { computeCommitmentDigest, computeGatewayDigest } from "./digests.ts";
import { isExposedBy, mayBeGatewayFault } from "./exclusion.ts";
import {
  type ClusterRequest,
  decodeServerFrame,
  DEFAULT_NEXT_FRAME_MS,
  type Deposited,
  type DeviceFrame,
  type Excluded,
  type ListedDeposit,
  PROTOCOL_VERSION,
  type Roster,
  type ServerFrame,
  type Welcome,
} from "./frames.ts";
import { createAttempt, type PreparedJoin, prepareJoin, replaceExchangeKey } from "./join.ts";
import { createSeat, Member } from "./member.ts";
import { verifyOverloadProof } from "./reserve-proof.ts";
import { hashRoster } from "./roster.ts";
import { ServerClaims } from "./server-claims.ts";
import { StatusTracker } from "./status-tracker.ts";
import { WARM_UP_COUNT, warmUpCast } from "./warm-up.ts";
import type { BallotStatus } from "./welcome.ts";

// An overloaded gateway's heartbeats are late, and a failover would only add to the load.
const QUEUED_SLACK_MS = 5000;
// In a proven overload, the rest of the grace and of the cast's time is left to a second gateway.
const PROVEN_WAIT_SHARE = 2 / 3;
// One for the attempt, and one for the spare.
const PREPARED_JOIN_COUNT = 2;

/** The click that confirmed a choice, at `timeMs` by `performance.now`, and by `Date.now`. */
export interface Confirmation {
  castId: string;
  timeMs: number;
  wallTimeMs: number;
}

/**
 * One voter on one device. Calls must not overlap. Every method that a server's data reaches may
 * throw VerificationError, after which the driver connects to another server.
 */
export class Device {
  /** The driver sets this once the count is final. No cast then waits for its deadline. */
  isCountFinal = false;
  readonly #claims: ServerClaims;
  readonly #depositor: Depositor;
  readonly #tracker: StatusTracker;
  readonly #pendingGenerators: Point[] = [BASE, VALUE_GENERATOR];
  readonly #preparedJoins: PreparedJoin[] = [];
  #warmUpCount = 0;
  #isOverloadProven = false;
  #responseTimeMs = 0;
  #busyNextFrameMs = 0;
  #defaultNextFrameMs = DEFAULT_NEXT_FRAME_MS;

  constructor(
    private readonly manifest: Manifest,
    readonly credential: Credential,
    election: ElectionContext | null = null,
  ) {
    this.#claims = new ServerClaims(manifest);
    this.#depositor = new Depositor(manifest, credential, this.#claims);
    this.#tracker = new StatusTracker(
      manifest,
      credential,
      election,
      this.#claims,
      this.#depositor,
    );
    if (election) this.#pendingGenerators.push(election.electionKey);
  }

  /** The driver sets this to the name of the server whose frames it passes. */
  set gatewayName(name: string) {
    this.#tracker.gatewayName = name;
  }

  get gatewayName(): string {
    return this.#tracker.gatewayName;
  }

  /** What the gateways have said since `open`. */
  get status(): BallotStatus | null {
    return this.#tracker.status;
  }

  /** Whether `cast` or `resume` was called since `open`. Only then does a frame change the state. */
  get isActive(): boolean {
    return this.#tracker.isActive;
  }

  /** The voter's deposit, if it was proven since `open` or `cast`, and not withdrawn. */
  get depositProof(): DepositProof | null {
    return this.#depositor.proof;
  }

  get #state(): DeviceState {
    return this.#tracker.state;
  }

  get #election(): ElectionContext | null {
    return this.#tracker.election;
  }

  get stage(): Stage {
    const { attempt, receipt } = this.#state;
    if (!attempt) return receipt ? "saved" : "idle";
    if (!attempt.seat) return "joined";
    if (attempt.seat.hasReleased) return "released";
    return attempt.seat.confirmedPositions ? "confirmed" : "dealt";
  }

  /** Whether a cast has started and has no result yet. */
  get isCasting(): boolean {
    return this.#state.cast_at_s !== null;
  }

  get hasCastExpired(): boolean {
    return this.getCastDurationMs() === CAST_TIMEOUT_MS;
  }

  /** Whether a cast has a join to send. Until then, a connection begins with `buildOpen`. */
  get canBuildHello(): boolean {
    return this.isActive && this.#state.attempt !== null && this.#election !== null;
  }

  /** How long the part of the next join took that is already computed. */
  get preparationTimeMs(): number {
    return this.#preparedJoins[0]?.durationMs ?? 0;
  }

  /** The `castId` of the latest cast, which another tab may have confirmed. */
  get castId(): string | null {
    return this.#state.cast_id;
  }

  /** The digests of the commitments that were made for the choice of `castId`. */
  get castDigests(): readonly Uint8Array[] {
    return this.#state.cast_digests;
  }

  get storedReceipt(): Receipt | null {
    return this.#state.receipt;
  }

  /** Returns the time since the cast, across reloads, from 0 to CAST_TIMEOUT_MS. */
  getCastDurationMs(): number {
    return this.isCasting && this.isCountFinal
      ? CAST_TIMEOUT_MS
      : this.#tracker.clock.getCastDurationMs();
  }

  /**
   * Returns how long a deposit can still be recorded, by this clock plus `clockLagMs`.
   *
   * That clock may be slow and the gateway may lie, so the result is at most the grace.
   */
  getTimeUntilGraceEndMs(clockLagMs = 0): number {
    const timeMs = Date.now() + clockLagMs;
    return 1000 * this.manifest.graceS - Math.max(timeMs - 1000 * this.#tracker.closesAtS, 0);
  }

  /** Returns the least such time that this device's clock or any Welcome implies. */
  getMinTimeUntilGraceEndMs(): number {
    return this.getTimeUntilGraceEndMs(this.#tracker.statedClock.getLagMs());
  }

  /** Returns for how much longer a proven overload justifies a queue, which may be negative. */
  getProvenWaitMs(): number {
    const availableMs = Math.min(1000 * this.manifest.graceS, CAST_TIMEOUT_MS);
    const waitMs = this.#isOverloadProven ? PROVEN_WAIT_SHARE * availableMs : 0;
    return waitMs - this.#tracker.clock.getMaxChoiceAgeMs();
  }

  /** Returns whether the voter began before the closing time, by a Welcome or by this clock. */
  hasBegunInTime(): boolean {
    return this.#tracker.clock.hasBegunInTime(this.#tracker.closesAtS);
  }

  /** Replaces the state, which another tab may have changed, and records when the voter began. */
  load(storedState: Uint8Array | null): Step {
    const { manifest, credential } = this;
    const previousState = this.#state;
    const state = storedState
      ? loadDeviceState(storedState, manifest.digest, credential)
      : createDeviceState(manifest.digest, credential.voterIndex);
    const beginTimesS = [previousState, state].map((item) => item.began_at_s ?? Infinity);
    state.began_at_s = Math.min(
      Date.now() / 1000,
      ...beginTimesS.filter((timeS) => timeS >= manifest.opensAtS),
    );
    state.began_in_time ||= previousState.began_in_time;
    if (state.receipt && !isRecent(1000 * (state.receipt_at_s ?? -Infinity))) {
      // The servers must confirm it. If a recovery has dropped its sum, that sum is an exposure.
      state.receipt = null;
      state.exposure_count += 1;
    }
    this.#tracker.clock = new CastClock(state);
    this.#tracker.state = state;
    this.#tracker.slotValues = null;
    return { state: encodeDeviceState(state) };
  }

  /** Returns `storedState` with what the gateways have shown about when the voter began. */
  recordBeginTime(storedState: Uint8Array): Uint8Array {
    return copyBeginTime(this.#state, storedState);
  }

  /** Forgets what earlier gateways said. A stored cast is suspended until `resume`. */
  open(): void {
    this.#tracker.status = this.#depositor.proof = null;
    this.#tracker.isActive = false;
    this.#claims.clear();
  }

  /** Does one short part of the work that needs no choice. Returns false if none is left. */
  async prepareNextPart(): Promise<boolean> {
    const generator = this.#pendingGenerators.shift();
    if (generator) {
      getWindowTable(generator);
    } else if (
      this.#election &&
      this.#preparedJoins.length < PREPARED_JOIN_COUNT &&
      !this.#state.attempt
    ) {
      this.#preparedJoins.push(await prepareJoin(this.#election, this.credential.voterIndex));
    } else if (this.#election && !this.#depositor.prepared && !this.#state.deposit) {
      this.#depositor.prepareDeposit(this.#election);
    } else if (this.#election && this.#warmUpCount < WARM_UP_COUNT && !this.isActive) {
      this.#warmUpCount += 1;
      await warmUpCast(this.manifest);
    } else {
      return this.#election?.precomputeCoefficient() ?? false;
    }
    return true;
  }

  /** Starts a cast. An attempt that has dealt is resolved first, since it may still be counted. */
  async cast(answers: Answers, confirmation?: Confirmation): Promise<Step> {
    const slotValues = encodeAnswers(this.manifest.questions, answers);
    const state = this.#state;
    eraseCast(state);
    this.#depositor.startCast(this.#tracker.hasVotingOpened());
    this.#isOverloadProven = false;
    state.cast_id = confirmation?.castId ?? null;
    state.cast_digests = [];
    if (state.receipt) return this.handleReceipt(state.receipt);
    if (!this.#election && this.status?.refusal)
      return this.#tracker.finishCast(this.status.refusal);
    this.#tracker.slotValues = slotValues;
    this.#tracker.isActive = true;
    this.#claims.clear(); // An earlier refusal may no longer hold.
    this.#tracker.clock.startCast(confirmation?.timeMs, confirmation?.wallTimeMs);
    // Only a Welcome can show whether a voter who began after the closing time is too late.
    if (this.hasBegunInTime()) await this.#startAttempt();
    return { state: encodeDeviceState(state) };
  }

  /** Continues the stored cast. One that has no join yet has lost its choice. */
  resume(): Step {
    this.#tracker.isActive = true;
    return this.#state.attempt ? {} : this.endCast();
  }

  /** Returns the first frame of a connection without a Hello. It has nothing of the choice. */
  buildOpen(): DeviceFrame {
    const { voterIndex, signingKey } = this.credential;
    this.#depositor.stopTimer();
    return {
      tag: "open",
      version: PROTOCOL_VERSION,
      manifestDigest: this.manifest.digest,
      voterIndex,
      voterKey: signingKey.publicKey,
      hasElectionKey: this.#election !== null,
    };
  }

  /** Returns the frame that starts the attempt on a connection. */
  async buildHello(responseTimeMs: number): Promise<DeviceFrame> {
    this.#responseTimeMs = responseTimeMs;
    this.#depositor.isProofDue = true;
    const { attempt } = this.#state;
    if (!attempt) throw new Error("the device has no cast in progress");
    const signingKey = await getSigningKey(attempt.signingSeed);
    const gatewayDigest = computeGatewayDigest(this.manifest.digest, this.gatewayName);
    const earlierWaitMs = this.getCastDurationMs();
    const seatedMs = Math.min(earlierWaitMs, Math.max(Date.now() - this.#tracker.dealtAtMs, 0));
    this.#depositor.startTimer(this.#state, earlierWaitMs, responseTimeMs);
    return {
      tag: "hello",
      version: PROTOCOL_VERSION,
      manifestDigest: this.manifest.digest,
      join: attempt.join,
      clusterId: attempt.seat?.cluster.clusterId ?? null,
      responseTimeMs,
      earlierWaitMs,
      seatedMs: attempt.seat ? seatedMs : 0,
      gatewaySignature: await signMessage(signingKey, gatewayDigest),
      depositKind: getDepositKind(this.#state),
      depositDigests: listDepositDigests(this.#state),
      needsReserveCertificate: this.#depositor.needsCertificate(this.#state),
    };
  }

  /** Returns when the driver calls `sendDeposit`, or null. Any step can change that. */
  getDepositDelayMs(): number | null {
    const { attempt, deposit, spare_attempt } = this.#state;
    const hasBallot = deposit ?? spare_attempt ?? this.#tracker.slotValues ?? !attempt?.seat;
    if (!hasBallot || !this.canBuildHello) return null;
    return this.#depositor.getDelayMs(this.getCastDurationMs());
  }

  /** Returns the deposit for the gateway of the latest Hello. The frame timeout stays. */
  async sendDeposit(): Promise<Step> {
    const { attempt } = this.#state;
    if (!attempt || !this.#election) throw new Error("the device has no cast in progress");
    return this.#answerDepositRequest(this.#election, attempt, false, null);
  }

  /** Whether the latest Welcome has stated that. */
  get isGatewayBusy(): boolean {
    return this.#busyNextFrameMs > 0;
  }

  /** Returns the time within which the gateway answers the Hello that the driver now sends. */
  startHelloTimer(isAfterOpen: boolean): number {
    const busyMs = isAfterOpen ? this.#busyNextFrameMs : 0;
    this.#defaultNextFrameMs = busyMs || DEFAULT_NEXT_FRAME_MS;
    return isAfterOpen ? busyMs : DEFAULT_NEXT_FRAME_MS;
  }

  /** Processes one frame from the gateway. */
  async handleFrame(data: Uint8Array): Promise<Step> {
    const step = await this.#dispatchFrame(decodeServerFrame(data));
    const isErased = await this.#eraseUnneededChoice();
    return isErased ? { ...step, state: encodeDeviceState(this.#state) } : step;
  }

  async #dispatchFrame(frame: ServerFrame): Promise<Step> {
    this.#depositor.withdrawDeniedProof(this.#state, frame);
    switch (frame.tag) {
      case "welcome":
        return this.#handleWelcome(frame);
      case "counted":
        return this.#tracker.acceptReceipt(frame.receipt, null);
      case "waiting":
        if (this.#tracker.isOpeningOverdue()) return { retryAfterMs: 0 };
        this.#defaultNextFrameMs = frame.defaultNextFrameMs;
        return {
          ...this.updateCastTime(),
          frame: frame.isReplyRequired ? { tag: "present" } : null,
          nextFrameMs: frame.nextFrameMs + (frame.reason === "queued" ? QUEUED_SLACK_MS : 0),
          waitReason: frame.reason,
        };
      case "retry_after":
        return {
          ...(await this.#depositBeforeLeaving(frame.delayMs)),
          retryAfterMs: frame.delayMs,
          nextServer: this.manifest.servers[frame.serverIndex ?? -1],
        };
      case "refused":
        return this.#tracker.handleRefusal(frame);
    }
    const { attempt } = this.#state;
    if (!this.isActive || !attempt || !this.#election) {
      throw new VerificationError("the server sent a cluster's frame before the device's join");
    }
    let step: Step;
    if (frame.tag === "deposit_request") {
      step = await this.#answerDepositRequest(
        this.#election,
        attempt,
        frame.isExclusive,
        frame.listedDeposit,
      );
    } else if (frame.tag === "reserve_certified") {
      await this.#depositor.acceptCertificate(frame.certificate);
      step = {};
    } else if (frame.tag === "overload_proven") {
      await verifyOverloadProof(this.manifest, attempt.join.header, frame.joinKeys, frame.proof);
      this.#isOverloadProven = !attempt.seat; // A seat may be an earlier cast's.
      step = { waitReason: "queued" };
    } else if (frame.tag === "deposited") {
      step = await this.#handleDepositProof(frame);
    } else if (!canDeal(this.#state)) {
      step = {}; // An honest lobby may have seated the join before its deposit.
    } else if (frame.tag === "roster") {
      step = await this.#handleRoster(this.#election, attempt, frame);
    } else if (frame.tag === "decline_request") {
      step = {
        state: encodeDeviceState(this.#state),
        frame: await declineRoster(this.manifest.digest, attempt, frame.keys),
      };
    } else {
      step = await this.#handleRequest(this.#election, attempt, frame);
    }
    return { ...step, nextFrameMs: this.#defaultNextFrameMs };
  }

  /**
   * Processes only the receipt or the deposit, if any, in a server's answer to Open.
   *
   * Once `depositProof` changes, the driver passes its gateway's frame to `handleFrame` again.
   */
  async handleLookUp(data: Uint8Array): Promise<Step> {
    return this.#tracker.handleLookUp(decodeServerFrame(data));
  }

  /** Verifies and stores `receipt`, and erases the choice and every secret of the attempt. */
  async handleReceipt(receipt: Receipt): Promise<FinalStep> {
    const details = await verifyVoterReceipt(this.manifest, receipt, this.credential.voterIndex);
    return this.#tracker.storeReceipt(receipt, details);
  }

  /**
   * Replaces an undealt join after an invalid frame. It keeps the ballot, since a reload erases
   * the choice.
   *
   * A server that knows the join could send the same frame through every gateway. Holders may
   * refuse an unproven fallback, and only its own join can upgrade it, so that is done instead.
   */
  async replaceJoin(): Promise<Step> {
    const state = this.#state;
    if (!this.isActive || !state.attempt?.encryptedSecrets.length) return {};
    if (!this.depositProof && (await this.#depositor.upgradeFallback(state, state.attempt))) {
      return { state: encodeDeviceState(state) };
    }
    state.attempt = await replaceExchangeKey(
      this.manifest,
      this.credential,
      state.attempt,
      state.attempt_count,
    );
    state.attempt_count += 1;
    return { state: encodeDeviceState(state) };
  }

  /** Ignores every cluster's frame from now on, and has the next Hello request a deposit. */
  stopDealing(): void {
    this.#state.is_exclusive = true;
  }

  /** Ends the cast at the client's own deadline. */
  endCast(): FinalStep {
    return this.#tracker.finishCast(this.depositProof ? "deposited" : "no_receipt");
  }

  /** Returns the state to persist if the wall clock has stepped during the cast. */
  updateCastTime(): Step {
    const hasStepped =
      this.isActive && !this.hasCastExpired && this.#tracker.clock.correctCastTime();
    return hasStepped ? { state: encodeDeviceState(this.#state) } : {};
  }

  async #handleWelcome(welcome: Welcome): Promise<Step> {
    const { nextFrameMs } = welcome;
    const previousElection = this.#election;
    await this.#depositor.acceptCertificate(welcome.reserveCertificate);
    this.#busyNextFrameMs = welcome.busyNextFrameMs;
    const step = await this.#tracker.handleWelcome(welcome);
    const { election } = this.#tracker;
    if (election && !previousElection) this.#pendingGenerators.push(election.electionKey);
    if (step) return step;
    if (!this.isActive || this.#state.attempt) return { nextFrameMs };
    await this.#startAttempt();
    return { state: encodeDeviceState(this.#state), nextFrameMs };
  }

  /** Creates a join and its spare if there are none, and the key and the choice are known. */
  async #startAttempt(): Promise<void> {
    const [state, election] = [this.#state, this.#election];
    if (!election) return;
    state.attempt ??= await this.#createAttempt(election);
    if (canDeal(state)) state.spare_attempt ??= await this.#sealChoice(election);
  }

  /** Returns the next join, or null if the choice is not known. */
  async #createAttempt(election: ElectionContext): Promise<Attempt | null> {
    const attempt = await this.#sealChoice(election);
    if (attempt) this.#state.attempt_count += 1;
    return attempt;
  }

  /** Returns the spare as the next join. Only its fallback, if any, has been sent before. */
  async #activateSpare(): Promise<Attempt | null> {
    const state = this.#state;
    if (state.spare_attempt?.encryptedSecrets.length) {
      state.spare_attempt = await replaceExchangeKey(
        this.manifest,
        this.credential,
        state.spare_attempt,
        state.attempt_count++,
      );
    }
    return state.spare_attempt;
  }

  /** Returns a new join, which states an exposure if the state has an attempt. */
  async #sealChoice(election: ElectionContext): Promise<Attempt | null> {
    const { manifest, credential } = this;
    const state = this.#state;
    if (this.#tracker.slotValues === null) return null;
    const prepared =
      this.#preparedJoins.shift() ?? (await prepareJoin(election, credential.voterIndex));
    const attempt = await createAttempt(
      manifest,
      credential,
      state,
      prepared,
      this.#tracker.slotValues,
    );
    const digest = computeCommitmentDigest(attempt.join.ballot);
    this.#tracker.sealedAtMs.set(bytesToHex(digest), Date.now());
    state.cast_digests.push(digest);
    return attempt;
  }

  /**
   * The next connection may take longer than the member stays. A device that has had no opportunity
   * to get the certificate keeps its chance of a cluster.
   */
  async #depositBeforeLeaving(retryAfterMs: number): Promise<Step> {
    const delayMs = this.getDepositDelayMs();
    const isUninformed = this.#depositor.needsCertificate(this.#state) && !this.status;
    return delayMs !== null && (delayMs <= retryAfterMs || !isUninformed) ? this.sendDeposit() : {};
  }

  async #answerDepositRequest(
    election: ElectionContext,
    attempt: Attempt,
    isExclusive: boolean,
    listed: ListedDeposit | null,
  ): Promise<Step> {
    const state = this.#state;
    if (listed && this.#depositor.recordPrecedingDeposit(state, this.#tracker.clock, listed)) {
      return { state: encodeDeviceState(state), retryAfterMs: 0 };
    }
    const deposit = listed && findDeposit(state, listed.digest);
    if (deposit) return { frame: this.#depositor.selectUnsent(deposit) };
    if (!state.deposit) {
      await this.#createDeposit(election, attempt, isExclusive);
    } else if (isExclusive) {
      await this.#depositor.upgradeFallback(state, attempt);
    }
    if (!state.deposit) return {};
    return { state: encodeDeviceState(state), frame: this.#depositor.selectUnsent(state.deposit) };
  }

  /** Stores the cast's deposit, unless the device has dealt and has no other join. */
  async #createDeposit(
    election: ElectionContext,
    attempt: Attempt,
    isExclusiveRequested: boolean,
  ): Promise<void> {
    const isExclusive = this.#depositor.isExclusiveDue(this.#state, attempt, isExclusiveRequested);
    // The deal has erased the remainder of its join, which may also have an earlier choice.
    const spare = attempt.seat && (await this.#activateSpare());
    const undealt = attempt.seat ? (spare ?? (await this.#createAttempt(election))) : attempt;
    if (undealt) await this.#depositor.storeDeposit(election, this.#state, undealt, isExclusive);
    if (spare) spare.encryptedSecrets = EMPTY_BYTES;
  }

  /**
   * Erases the choice if the member may leave and no cluster can take it. Returns whether it did.
   *
   * The proof may be of another deposit, which the ledger can still drop, so the cast keeps a
   * deposit of its own.
   */
  async #eraseUnneededChoice(): Promise<boolean> {
    const { attempt, deposit } = this.#state;
    const isUnneeded = this.depositProof && !canDeal(this.#state);
    if (!isUnneeded || !this.isActive || !attempt || !this.#election) return false;
    if (!this.#tracker.slotValues && attempt.encryptedSecrets.length === 0) return false;
    if (!deposit) await this.#createDeposit(this.#election, attempt, true);
    this.#tracker.slotValues = this.#state.spare_attempt = null;
    attempt.encryptedSecrets = EMPTY_BYTES;
    return true;
  }

  async #handleDepositProof({ entry, ageMs }: Deposited): Promise<Step> {
    const state = this.#state;
    this.#depositor.isProofDue = false;
    const proven = await verifyDepositProof(this.manifest, entry, this.credential.voterIndex);
    const proof = this.#depositor.confirmDeposit(state, proven, this.gatewayName);
    const listed = { digest: proven.digest, ageMs };
    if (this.#depositor.recordPrecedingDeposit(state, this.#tracker.clock, listed)) {
      return { state: encodeDeviceState(state), retryAfterMs: 0 };
    }
    if (!proof) return { retryAfterMs: 0, needsAgreement: true };
    // The ledger has one deposit of a voter.
    if (isOwnDeposit(state, proof.digest)) state.earlier_deposit = null;
    return { state: encodeDeviceState(this.#state) };
  }

  async #handleRoster(election: ElectionContext, attempt: Attempt, roster: Roster): Promise<Step> {
    const hashedRoster = hashRoster(this.manifest, roster);
    if (attempt.seat) {
      if (!equalBytes(attempt.seat.cluster.clusterId, hashedRoster.cluster.clusterId)) {
        throw new VerificationError("the server sent a second roster for one join");
      }
      return { frame: attempt.seat.deal };
    }
    const secrets = await decryptSecrets(this.credential, attempt.encryptedSecrets);
    attempt.seat = await createSeat(election, attempt, secrets, roster, hashedRoster);
    attempt.encryptedSecrets = EMPTY_BYTES;
    this.#tracker.dealtAtMs = Date.now();
    this.#claims.clear(); // An earlier refusal says nothing about this seat.
    return { state: encodeDeviceState(this.#state), frame: attempt.seat.deal };
  }

  async #handleRequest(
    election: ElectionContext,
    attempt: Attempt,
    request: ClusterRequest,
  ): Promise<Step> {
    const { seat, signingSeed } = attempt;
    if (!seat || !equalBytes(request.clusterId, seat.cluster.clusterId)) {
      throw new VerificationError("the frame is for a cluster that this device has not dealt in");
    }
    if (request.tag === "excluded") return this.#handleExclusion(seat, request);
    const member = new Member(election, seat, await getSigningKey(signingSeed));
    const frame = await member.answerRequest(request);
    return { state: encodeDeviceState(this.#state), frame };
  }

  async #handleExclusion(seat: Seat, frame: Excluded): Promise<Step> {
    const state = this.#state;
    const entry = await verifyProvenEntry(this.manifest, frame.entry);
    const isExposed = await isExposedBy(state.voter_index, seat, entry, frame.certificate);
    state.exposure_count += Number(isExposed);
    state.attempt = null;
    await this.#startAttempt();
    if (this.#tracker.slotValues === null) {
      const spare = await this.#activateSpare();
      if (!spare) return this.#tracker.finishCast("no_receipt");
      // No further spare can follow, so the cast continues with a fallback instead of a seat.
      state.exposure_count = Math.max(state.exposure_count, spare.join.header.exposureCount);
      [state.attempt, state.spare_attempt] = [spare, null];
    }
    if (mayBeGatewayFault(state.voter_index, entry)) {
      return { state: encodeDeviceState(state), retryAfterMs: 0 };
    }
    this.startHelloTimer(false);
    return { state: encodeDeviceState(state), frame: await this.buildHello(this.#responseTimeMs) };
  }
}
