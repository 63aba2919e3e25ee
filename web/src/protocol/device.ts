/** The state machine of a voter's device: a port of `ruvera.protocol.device`. */

import { bytesToHex, EMPTY_BYTES, equalBytes } from "../bytes.ts";
import { getWindowTable } from "../crypto/fixed-base.ts";
import { BASE, type Point, VALUE_GENERATOR } from "../crypto/group.ts";
import { importKeyPair } from "../crypto/key-pair.ts";
import { signMessage } from "../crypto/signing.ts";
import { encodeAnswers } from "../election/ballot-layout.ts";
import { type ProvenEntry, verifyProvenEntry } from "../election/checkpoint.ts";
import type { Credential } from "../election/credentials.ts";
import { verifyDepositProof } from "../election/deposit-proof.ts";
import type { Manifest, Server } from "../election/manifest.ts";
import type { Answers } from "../election/question.ts";
import {
  type Receipt,
  type ReceiptDetails,
  verifyElectionKey,
  verifyVoterReceipt,
} from "../election/receipt.ts";
import { VerificationError } from "../errors.ts";
import { CAST_TIMEOUT_MS, CastClock, isRecent } from "./cast-clock.ts";
import { ElectionContext } from "./context.ts";
import { declineRoster } from "./decline.ts";
import { PreparedDeposit, upgradeDeposit } from "./deposit.ts";
import {
  canDeal,
  canUpgrade,
  createDepositProof,
  type DepositProof,
  getDepositKind,
  isDepositDenial,
  isExclusiveDue,
  isOwnDeposit,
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
import { computeCommitmentDigest, computeGatewayDigest } from "./digests.ts";
import { isExposedBy, mayBeGatewayFault } from "./exclusion.ts";
import {
  type ClusterRequest,
  decodeServerFrame,
  DEFAULT_NEXT_FRAME_MS,
  type DepositRequest,
  type DeviceFrame,
  type Excluded,
  type Period,
  PROTOCOL_VERSION,
  type RefusalReason,
  type Refused,
  type Roster,
  type WaitReason,
  type Welcome,
} from "./frames.ts";
import {
  createAttempt,
  decodeRemainder,
  type PreparedJoin,
  prepareJoin,
  replaceExchangeKey,
} from "./join.ts";
import { createSeat, Member } from "./member.ts";
import { deriveCluster } from "./roster.ts";
import { ServerClaims, verifyRefusal } from "./server-claims.ts";
import {
  type BallotStatus,
  isFinalClose,
  verifyCancellation,
  verifyPeriod,
  verifyWelcome,
} from "./welcome.ts";

// An overloaded gateway's heartbeats are late, and a failover would only add to the load.
const QUEUED_SLACK_MS = 5000;

export type Stage = "idle" | "joined" | "dealt" | "confirmed" | "released" | "saved";
export type FailureReason = RefusalReason | "no_receipt" | "deposited";
export type CastResult =
  | { reason: "saved" | "already_voted"; receipt: Receipt; details: ReceiptDetails }
  | { reason: FailureReason };

/**
 * The driver's next actions, in order: persist `state`, send `frame`, report `result`.
 *
 * With `retryAfterMs` the driver disconnects and tries another server after that delay. It also
 * fails over if no frame arrives within `nextFrameMs` plus the round trip. `isFinalStatus` ends a
 * connection without a cast. With `needsAgreement` the driver first passes other servers' answers
 * to an Open to `handleLookUp`.
 */
export interface Step {
  state?: Uint8Array;
  frame?: DeviceFrame | null;
  result?: CastResult;
  retryAfterMs?: number;
  nextServer?: Server | undefined;
  nextFrameMs?: number;
  waitReason?: WaitReason;
  isFinalStatus?: boolean;
  needsAgreement?: boolean;
}

/** The click that confirmed a choice. `timeMs` is on the clock of `performance.now`. */
export interface Confirmation {
  castId: string;
  timeMs: number;
}

interface FinalStep extends Step {
  result: CastResult;
}

/**
 * One voter on one device. Calls must not overlap. Every method that a server's data reaches may
 * throw VerificationError, after which the driver connects to another server.
 */
export class Device {
  /** What the gateways have said since `open`. */
  status: BallotStatus | null = null;
  /** Whether `cast` or `resume` was called since `open`. Only then does a frame change the state. */
  isActive = false;
  /** The driver sets this to the name of the server whose frames it passes. */
  gatewayName = "";
  /** The driver sets this once the count is final. No cast then waits for its deadline. */
  isCountFinal = false;
  /** The voter's deposit, if it was proven since `open` or `cast`, and not withdrawn. */
  depositProof: DepositProof | null = null;
  readonly #claims: ServerClaims;
  readonly #pendingGenerators: Point[] = [BASE, VALUE_GENERATOR];
  #state: DeviceState;
  #clock: CastClock;
  #closesAtS: number;
  #slotValues: number[] | null = null;
  #preparedJoin: PreparedJoin | null = null;
  #preparedDeposit: PreparedDeposit | null = null;
  #isProofDue = false;
  #responseTimeMs = 0;
  #dealtAtMs = -Infinity;
  #depositedAtMs = -Infinity;
  #busyNextFrameMs = 0;
  #defaultNextFrameMs = DEFAULT_NEXT_FRAME_MS;

  constructor(
    private readonly manifest: Manifest,
    readonly credential: Credential,
    private election: ElectionContext | null = null,
  ) {
    this.#state = createDeviceState(manifest.digest, credential.voterIndex);
    this.#clock = new CastClock(this.#state);
    this.#claims = new ServerClaims(manifest);
    this.#closesAtS = manifest.closesAtS;
    if (election) this.#pendingGenerators.push(election.electionKey);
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
    return this.isActive && this.#state.attempt !== null && this.election !== null;
  }

  /** How long the part of the next join took that is already computed. */
  get preparationTimeMs(): number {
    return this.#preparedJoin?.durationMs ?? 0;
  }

  /** The `castId` of the latest cast, which another tab may have confirmed. */
  get castId(): string | null {
    return this.#state.cast_id;
  }

  get storedReceipt(): Receipt | null {
    return this.#state.receipt;
  }

  /** Returns the time since the cast, across reloads, from 0 to CAST_TIMEOUT_MS. */
  getCastDurationMs(): number {
    return this.isCasting && this.isCountFinal ? CAST_TIMEOUT_MS : this.#clock.getCastDurationMs();
  }

  /** Returns how long a deposit can still be recorded, by this device's clock. */
  getTimeUntilGraceEndMs(): number {
    return 1000 * (this.#closesAtS + this.manifest.graceS) - Date.now();
  }

  /** Returns whether the voter began before the closing time, by a Welcome or by this clock. */
  hasBegunInTime(): boolean {
    return this.#clock.hasBegunInTime(this.#closesAtS);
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
    this.#clock = new CastClock(state);
    this.#state = state;
    this.#slotValues = null;
    return { state: encodeDeviceState(state) };
  }

  /** Returns `storedState` with what the gateways have shown about when the voter began. */
  recordBeginTime(storedState: Uint8Array): Uint8Array {
    return copyBeginTime(this.#state, storedState);
  }

  /** Forgets what earlier gateways said. A stored cast is suspended until `resume`. */
  open(): void {
    this.status = this.depositProof = null;
    this.isActive = false;
    this.#claims.clear();
  }

  /** Does one short part of the work that needs no choice. Returns false if none is left. */
  async prepareNextPart(): Promise<boolean> {
    const generator = this.#pendingGenerators.shift();
    if (generator) {
      getWindowTable(generator);
    } else if (this.election && !this.#preparedJoin && !this.#state.attempt) {
      this.#preparedJoin = await prepareJoin(this.election, this.credential.voterIndex);
    } else if (this.election && !this.#preparedDeposit && !this.#state.deposit) {
      this.#preparedDeposit = new PreparedDeposit(this.election);
    } else {
      return this.election?.precomputeCoefficient() ?? false;
    }
    return true;
  }

  /** Starts a cast. An attempt that has dealt is resolved first, since it may still be counted. */
  async cast(answers: Answers, confirmation?: Confirmation): Promise<Step> {
    const slotValues = encodeAnswers(this.manifest.questions, answers);
    const state = this.#state;
    eraseCast(state);
    this.depositProof = null;
    state.cast_id = confirmation?.castId ?? null;
    if (state.receipt) return this.handleReceipt(state.receipt);
    if (!this.election && this.status?.refusal) return this.#finishCast(this.status.refusal);
    this.#slotValues = slotValues;
    this.isActive = true;
    this.#claims.clear(); // An earlier refusal may no longer hold.
    this.#clock.startCast(confirmation?.timeMs ?? performance.now());
    // Only a Welcome can show whether a voter who began after the closing time is too late.
    if (this.hasBegunInTime()) await this.#startAttempt();
    return { state: encodeDeviceState(state) };
  }

  /** Continues the stored cast. One that has no join yet has lost its choice. */
  resume(): Step {
    this.isActive = true;
    return this.#state.attempt ? {} : this.giveUp();
  }

  /** Returns the first frame of a connection without a Hello. It has nothing of the choice. */
  buildOpen(): DeviceFrame {
    const { voterIndex, signingKey } = this.credential;
    return {
      tag: "open",
      version: PROTOCOL_VERSION,
      manifestDigest: this.manifest.digest,
      voterIndex,
      voterKey: signingKey.publicKey,
      hasElectionKey: this.election !== null,
    };
  }

  /** Returns the frame that starts the attempt on a connection. */
  async buildHello(responseTimeMs: number): Promise<DeviceFrame> {
    this.#responseTimeMs = responseTimeMs;
    this.#isProofDue = true;
    const { attempt } = this.#state;
    if (!attempt) throw new Error("the device has no cast in progress");
    const signingKey = await importKeyPair("Ed25519", attempt.signingSeed);
    const gatewayDigest = computeGatewayDigest(this.manifest.digest, this.gatewayName);
    const earlierWaitMs = this.getCastDurationMs();
    const seatedMs = Math.min(earlierWaitMs, Math.max(Date.now() - this.#dealtAtMs, 0));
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
    };
  }

  /** Returns the time within which the gateway answers the Hello that the driver now sends. */
  startHelloTimer(isAfterOpen: boolean): number {
    const busyMs = isAfterOpen ? this.#busyNextFrameMs : 0;
    this.#defaultNextFrameMs = busyMs || DEFAULT_NEXT_FRAME_MS;
    return isAfterOpen ? busyMs : DEFAULT_NEXT_FRAME_MS;
  }

  /** Processes one frame from the gateway. */
  async handleFrame(data: Uint8Array): Promise<Step> {
    const frame = decodeServerFrame(data);
    if (this.depositProof && isDepositDenial(frame, this.#isProofDue)) {
      // One server suffices, since the member only stays until f + 1 prove it again.
      this.#claims.discardClaim(bytesToHex(this.depositProof.digest));
      this.depositProof = null;
      this.#depositedAtMs = -Infinity;
    }
    switch (frame.tag) {
      case "welcome":
        return this.#handleWelcome(frame);
      case "counted":
        return this.#acceptReceipt(frame.receipt, null);
      case "waiting":
        if (this.#isOpeningOverdue()) return { retryAfterMs: 0 };
        this.#defaultNextFrameMs = frame.defaultNextFrameMs;
        return {
          ...this.updateCastTime(),
          frame: frame.isReplyRequired ? { tag: "present" } : null,
          nextFrameMs: frame.nextFrameMs + (frame.reason === "queued" ? QUEUED_SLACK_MS : 0),
          waitReason: frame.reason,
        };
      case "retry_after":
        return {
          retryAfterMs: frame.delayMs,
          nextServer: this.manifest.servers[frame.serverIndex ?? -1],
        };
      case "refused":
        return this.#handleRefusal(frame);
    }
    const { attempt } = this.#state;
    if (!this.isActive || !attempt || !this.election) {
      throw new VerificationError("the server sent a cluster's frame before the device's join");
    }
    let step: Step;
    if (frame.tag === "deposit_request") {
      step = await this.#sendDeposit(this.election, attempt, frame);
    } else if (frame.tag === "deposited") {
      step = await this.#handleDepositEntry(attempt, frame.entry);
    } else if (!canDeal(this.#state)) {
      step = {}; // An honest lobby may have seated the join before its deposit.
    } else if (frame.tag === "roster") {
      step = await this.#handleRoster(this.election, attempt, frame);
    } else if (frame.tag === "decline_request") {
      step = {
        state: encodeDeviceState(this.#state),
        frame: await declineRoster(this.manifest.digest, attempt, frame.keys),
      };
    } else {
      step = await this.#handleRequest(this.election, attempt, frame);
    }
    return { ...step, nextFrameMs: this.#defaultNextFrameMs };
  }

  /**
   * Processes only the receipt or the deposit, if any, in a server's answer to Open.
   *
   * Once `depositProof` changes, the driver passes its gateway's frame to `handleFrame` again.
   */
  async handleLookUp(data: Uint8Array): Promise<Step> {
    const frame = decodeServerFrame(data);
    if (frame.tag !== "welcome" || !frame.voterKey) return {};
    if (!equalBytes(frame.voterKey, this.credential.signingKey.publicKey)) return {};
    if (frame.receipt) return this.#acceptReceipt(frame.receipt, frame.period);
    if (frame.depositEntry) await this.#confirmDeposit(frame.depositEntry);
    return {};
  }

  /** Verifies and stores `receipt`, and erases the choice and every secret of the attempt. */
  async handleReceipt(receipt: Receipt): Promise<FinalStep> {
    const details = await verifyVoterReceipt(this.manifest, receipt, this.credential.voterIndex);
    return this.#storeReceipt(receipt, details);
  }

  /**
   * Replaces an undealt join after an invalid frame. It keeps the ballot, since a reload erases
   * the choice.
   *
   * A server that knows the join could send the same frame through every gateway.
   */
  async replaceJoin(): Promise<Step> {
    const state = this.#state;
    if (!this.isActive || !state.attempt?.encryptedSecrets.length) return {};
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
  giveUp(): FinalStep {
    return this.#finishCast(this.depositProof ? "deposited" : "no_receipt");
  }

  /** Returns whether the gateway may be withholding the Welcome that opens the ballot. */
  #isOpeningOverdue(): boolean {
    const isRefused = this.status?.refusal === "not_open";
    return isRefused && !this.isActive && Date.now() >= 1000 * this.manifest.opensAtS;
  }

  #isFromThisCast(commitmentDigest: Uint8Array): boolean {
    return this.#state.cast_digests.some((digest) => equalBytes(digest, commitmentDigest));
  }

  #setStatus(period: Period | null, fields?: Partial<BallotStatus>): void {
    this.status = { period, closesAtS: this.#closesAtS, receipt: null, refusal: null, ...fields };
  }

  /** Returns the state to persist if the wall clock has stepped during the cast. */
  updateCastTime(): Step {
    const hasStepped = this.isActive && !this.hasCastExpired && this.#clock.correctCastTime();
    return hasStepped ? { state: encodeDeviceState(this.#state) } : {};
  }

  async #handleWelcome(welcome: Welcome): Promise<Step> {
    const { manifest, credential } = this;
    const { period, voterKey, receipt, openingEntry, nextFrameMs } = welcome;
    const closesAtS = await verifyWelcome(manifest, credential.voterIndex, welcome);
    if (closesAtS < this.#closesAtS && !this.isActive) {
      // A recovery can drop an extension, but a server can also omit it.
      if (!this.#claims.confirmDenial(closesAtS, this.gatewayName)) return { retryAfterMs: 0 };
      this.#claims.discardClaim(closesAtS);
      this.#closesAtS = closesAtS;
    }
    this.#closesAtS = Math.max(this.#closesAtS, closesAtS);
    this.#busyNextFrameMs = welcome.busyNextFrameMs;
    const isOwnKey = voterKey !== null && equalBytes(voterKey, credential.signingKey.publicKey);
    if (receipt && isOwnKey) return this.#acceptReceipt(receipt, period);
    const depositEntry = isOwnKey ? welcome.depositEntry : null;
    if (depositEntry && !(await this.#confirmDeposit(depositEntry))) {
      return { retryAfterMs: 0, needsAgreement: true };
    }
    if (!this.election && openingEntry) {
      this.election = new ElectionContext(
        manifest,
        await verifyElectionKey(manifest, openingEntry),
      );
      this.#pendingGenerators.push(this.election.electionKey);
    }
    let refusal: RefusalReason | null = null;
    // A join may already hold a seat, so only the answer to its Hello can end it.
    if (!this.#state.attempt || !this.isActive) {
      const provenPeriod = await verifyPeriod(manifest, welcome.graceEntry, this.#closesAtS);
      if (!isOwnKey) return this.#refuseIfConfirmed("wrong_code", period);
      // One server may omit the voter's receipt, or the extension that superseded the grace.
      if (provenPeriod === "closed" && (!depositEntry || isFinalClose(welcome.graceEntry))) {
        return this.#refuseClosed(welcome.graceEntry, period);
      }
      if (provenPeriod === "grace" && this.#clock.hasBegunLate(welcome, this.#closesAtS)) {
        return this.#refuseIfConfirmed("too_late", period);
      }
    }
    if (!this.#state.attempt && period === "before_opening") {
      refusal = "not_open";
      if (!this.#confirmRefusal(refusal)) return { retryAfterMs: 0 };
      if (this.isActive) return this.#refuse(refusal, period);
      this.#state.began_at_s = null;
    }
    if (!this.election && !refusal) return { retryAfterMs: 0 };
    this.#setStatus(period, { refusal });
    this.#state.began_in_time ||= period !== "before_opening";
    if (!this.isActive || this.#state.attempt) return { nextFrameMs };
    await this.#startAttempt();
    return { state: encodeDeviceState(this.#state), nextFrameMs };
  }

  /** Creates a join if there is none, and the election key and the choice are known. */
  async #startAttempt(): Promise<void> {
    if (this.election) this.#state.attempt ??= await this.#createAttempt(this.election);
  }

  /** Returns a new join, or null if the choice is not known. */
  async #createAttempt(election: ElectionContext): Promise<Attempt | null> {
    const { manifest, credential } = this;
    const state = this.#state;
    if (this.#slotValues === null) return null;
    const prepared = this.#preparedJoin ?? (await prepareJoin(election, credential.voterIndex));
    this.#preparedJoin = null;
    const attempt = await createAttempt(manifest, credential, state, prepared, this.#slotValues);
    state.attempt_count += 1;
    state.cast_digests.push(computeCommitmentDigest(attempt.join.ballot));
    return attempt;
  }

  async #sendDeposit(
    election: ElectionContext,
    attempt: Attempt,
    request: DepositRequest,
  ): Promise<Step> {
    const state = this.#state;
    if (!state.deposit) {
      // The deal has erased the remainder of its join, which may also have an earlier choice.
      const undealt = attempt.seat ? await this.#createAttempt(election) : attempt;
      if (!undealt) return {};
      const isExclusive = await isExclusiveDue(this.manifest, state, attempt, request);
      const secrets = await decryptSecrets(this.credential, undealt.encryptedSecrets);
      const prepared = this.#preparedDeposit ?? new PreparedDeposit(election);
      this.#preparedDeposit = null;
      const remainder = decodeRemainder(election, secrets);
      state.deposit = await prepared.createDeposit(undealt, remainder, isExclusive);
      state.deposit_count += 1;
      state.is_exclusive ||= isExclusive;
      this.#depositedAtMs = Date.now();
      this.#claims.clear(); // An earlier refusal says nothing about this deposit.
    } else if (request.isExclusive && canUpgrade(state, attempt, state.deposit)) {
      state.deposit = await upgradeDeposit(
        this.manifest.digest,
        state.deposit,
        attempt.signingSeed,
      );
      state.is_exclusive = true;
      this.#depositedAtMs = Date.now();
    }
    return { state: encodeDeviceState(state), frame: state.deposit };
  }

  async #handleDepositEntry(attempt: Attempt, entry: ProvenEntry): Promise<Step> {
    this.#isProofDue = false;
    const proof = await this.#confirmDeposit(entry);
    if (!proof) return { retryAfterMs: 0, needsAgreement: true };
    if (isOwnDeposit(this.#state, proof.digest) && !canDeal(this.#state)) {
      // Only the proven deposit can count the choice, and the member may leave.
      this.#slotValues = null;
      attempt.encryptedSecrets = EMPTY_BYTES;
    }
    return { state: encodeDeviceState(this.#state) };
  }

  /**
   * Counts one server's proof. Returns null unless the ledger has recently held its deposit.
   *
   * A proof that a recovery has dropped still verifies. That of a recent deposit is new.
   */
  async #confirmDeposit(entry: ProvenEntry): Promise<DepositProof | null> {
    const { manifest, depositProof } = this;
    const proven = await verifyDepositProof(manifest, entry, this.credential.voterIndex);
    if (depositProof && equalBytes(depositProof.digest, proven.digest)) return depositProof;
    const isNew = isOwnDeposit(this.#state, proven.digest) && isRecent(this.#depositedAtMs);
    if (!isNew && !this.#claims.confirmProof(bytesToHex(proven.digest), this.gatewayName))
      return null;
    return (this.depositProof = createDepositProof(this.#state, proven));
  }

  async #handleRoster(election: ElectionContext, attempt: Attempt, roster: Roster): Promise<Step> {
    const cluster = deriveCluster(this.manifest, roster);
    if (attempt.seat) {
      if (!equalBytes(attempt.seat.cluster.clusterId, cluster.clusterId)) {
        throw new VerificationError("the server sent a second roster for one join");
      }
      return { frame: attempt.seat.deal };
    }
    const secrets = await decryptSecrets(this.credential, attempt.encryptedSecrets);
    attempt.seat = await createSeat(election, attempt, secrets, roster, cluster);
    attempt.encryptedSecrets = EMPTY_BYTES;
    this.#dealtAtMs = Date.now();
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
    const member = new Member(election, seat, await importKeyPair("Ed25519", signingSeed));
    const frame = await member.answerRequest(request);
    return { state: encodeDeviceState(this.#state), frame };
  }

  async #handleExclusion(seat: Seat, frame: Excluded): Promise<Step> {
    const state = this.#state;
    const entry = await verifyProvenEntry(this.manifest, frame.entry);
    const isExposed = await isExposedBy(state.voter_index, seat, entry, frame.certificate);
    state.exposure_count += Number(isExposed);
    state.attempt = null;
    if (this.#slotValues === null) return this.#finishCast("no_receipt");
    await this.#startAttempt();
    if (mayBeGatewayFault(state.voter_index, entry)) {
      return { state: encodeDeviceState(state), retryAfterMs: 0 };
    }
    this.startHelloTimer(false);
    return { state: encodeDeviceState(state), frame: await this.buildHello(this.#responseTimeMs) };
  }

  async #handleRefusal(frame: Refused): Promise<Step> {
    const { reason, entry } = frame;
    if (reason === "cancelled") {
      await verifyCancellation(this.manifest, entry);
      return this.#refuse(reason, "closed");
    }
    await verifyRefusal(this.manifest, this.#state, frame, this.#closesAtS);
    const hasSentDeposit = this.#state.deposit_count > 0;
    if (reason === "closed" && hasSentDeposit) return this.#refuseClosed(entry, null);
    return this.#refuseIfConfirmed(reason, null);
  }

  /** A deposit of any cast may be counted until the election closes. */
  #refuseClosed(entry: ProvenEntry | null, period: Period | null): Step {
    if (this.#state.deposit_count > 0 && !isFinalClose(entry)) return { retryAfterMs: 0 };
    return this.#refuseIfConfirmed("closed", period);
  }

  #refuseIfConfirmed(reason: RefusalReason, period: Period | null): Step {
    return this.#confirmRefusal(reason) ? this.#refuse(reason, period) : { retryAfterMs: 0 };
  }

  /** Counts one server's refusal, and returns whether an honest server is among those. */
  #confirmRefusal(reason: RefusalReason): boolean {
    return (
      this.#claims.confirmDenial(reason, this.gatewayName) ||
      (reason === "not_open" && Date.now() < 1000 * this.manifest.opensAtS)
    );
  }

  /**
   * Counts one server's receipt, and returns whether the ledger has recently held its entry.
   *
   * A receipt that a recovery has dropped still verifies. That of a recent deal is new.
   */
  #confirmReceipt({ clusterId, ledgerIndex }: ReceiptDetails): boolean {
    const seat = this.#state.attempt?.seat;
    if (seat && equalBytes(seat.cluster.clusterId, clusterId) && isRecent(this.#dealtAtMs))
      return true;
    const claim = `${ledgerIndex}/${bytesToHex(clusterId)}`;
    return this.#claims.confirmProof(claim, this.gatewayName);
  }

  #refuse(refusal: RefusalReason, period: Period | null): Step {
    this.#setStatus(period, { refusal });
    if (refusal === "not_open") this.#state.began_at_s = null;
    // A slow clock must not admit the next cast.
    if (refusal === "too_late") {
      this.#state.began_at_s = Math.max(this.#clock.getBeginTimeS(), this.#closesAtS);
    }
    return this.isActive ? this.#finishCast(refusal) : { isFinalStatus: true };
  }

  async #acceptReceipt(receipt: Receipt, period: Period | null): Promise<Step> {
    const details = await verifyVoterReceipt(this.manifest, receipt, this.credential.voterIndex);
    if (!this.#confirmReceipt(details)) return { retryAfterMs: 0, needsAgreement: true };
    if (this.isActive) return this.#storeReceipt(receipt, details);
    this.#setStatus(period, { receipt });
    return { isFinalStatus: true };
  }

  #storeReceipt(receipt: Receipt, details: ReceiptDetails): FinalStep {
    const state = this.#state;
    const isFromThisCast = this.#isFromThisCast(details.commitmentDigest);
    state.cast_digests = isFromThisCast ? [details.commitmentDigest] : [];
    if (receipt !== state.receipt) state.receipt_at_s = Date.now() / 1000;
    state.receipt = receipt;
    state.attempt = state.deposit = state.cast_at_s = this.#slotValues = null;
    this.isActive = false;
    const reason = isFromThisCast ? "saved" : "already_voted";
    return { state: encodeDeviceState(state), result: { reason, receipt, details } };
  }

  #finishCast(reason: FailureReason): FinalStep {
    this.#slotValues = null;
    this.isActive = false;
    eraseCast(this.#state);
    if (reason === "closed") {
      // No seat can still be counted, but a recovery may reopen voting after its release.
      if (this.#state.attempt?.seat) this.#state.exposure_count += 1;
      this.#state.attempt = null;
    }
    return { state: encodeDeviceState(this.#state), result: { reason } };
  }
}
