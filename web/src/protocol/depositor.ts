/**
 * The rules of a device's deposit: a port of `ruvera.protocol.depositor`.
 *
 * The device sends it by its own timer, since an overloaded gateway's timers are late.
 *
 * A cast has at most one deposit. It is persisted before it is sent. Only its kind can change, from
 * fallback to exclusive, since a recovery may drop the reserve.
 * The proof is not persisted, since a recovery may drop its entry while the device is away. It is
 * withdrawn when a gateway lacks the deposit, since the ledger can also delete one.
 *
 * A peer cluster counts the cast instead of a recorded deposit only if the cast names that deposit as
 * its own or as an older one.
 */

import { bytesToHex, EMPTY_BYTES, equalBytes } from "../bytes.ts";
import type { ProvenEntry } from "../election/checkpoint.ts";
import type { Credential } from "../election/credentials.ts";
import { type ProvenDeposit, verifyDepositProof } from "../election/deposit-proof.ts";
import type { Manifest } from "../election/manifest.ts";
import { type CastClock, isRecent } from "./cast-clock.ts";
import type { ElectionContext } from "./context.ts";
import { computeDepositDigest, PreparedDeposit, upgradeDeposit } from "./deposit.ts";
import { type Attempt, decryptSecrets, type DeviceState } from "./device-state.ts";
import { computeCommitmentDigest } from "./digests.ts";
import type { Deposit, ListedDeposit, ServerFrame } from "./frames.ts";
import { decodeRemainder } from "./join.ts";
import { verifyReserveProof } from "./reserve-proof.ts";
import type { ServerClaims } from "./server-claims.ts";

/**
 * The ledger holds the voter's deposit `digest`, so the member may leave. It is no receipt.
 *
 * `isSoleBallot` is false if an earlier ballot with this code may count instead of this cast's.
 * `isOwn` is true for this cast's deposit, and `isFinal` for one that no other ballot can replace.
 */
export interface DepositProof {
  digest: Uint8Array;
  isSoleBallot: boolean;
  isOwn: boolean;
  isFinal: boolean;
}

/** Returns whether the device may take a new seat. A ballot has at most one peer sum. */
export function canDeal(state: DeviceState): boolean {
  return !state.is_exclusive && state.exposure_count === 0;
}

/** Returns what a Hello states. */
export function getDepositKind(state: DeviceState): "exclusive" | "fallback" | null {
  return state.is_exclusive ? "exclusive" : state.deposit && "fallback";
}

/** Returns the `depositDigests` of a Hello. */
export function listDepositDigests(state: DeviceState): Uint8Array[] {
  const preceding = state.preceding_deposit_digest ?? computeDigest(state, state.earlier_deposit);
  return [computeDigest(state, state.deposit), preceding].filter((digest) => digest !== null);
}

/** Returns the stored deposit with `digest`, if any. */
export function findDeposit(state: DeviceState, digest: Uint8Array): Deposit | null {
  const deposits = [state.deposit, state.earlier_deposit];
  return deposits.find((deposit) => hasDigest(state, deposit, digest)) ?? null;
}

function computeDigest(state: DeviceState, deposit: Deposit | null): Uint8Array | null {
  return deposit && computeDepositDigest(state.manifest_digest, deposit.public);
}

function hasDigest(state: DeviceState, deposit: Deposit | null, digest: Uint8Array): boolean {
  const actualDigest = computeDigest(state, deposit);
  return actualDigest !== null && equalBytes(actualDigest, digest);
}

/** With so few members no peer cluster forms, so a device ignores a request for a fallback. */
const SMALL_ROLL_SIZE = 21;
// The age of a cast at its deposit. Most clusters have ended a response time after the first value.
// The second leaves the servers half of a second, so that the proof arrives within 3 s.
const CLUSTER_DURATION_MS = 2000;
const LATEST_DEPOSIT_MS = 2500;
// A lobby's request for an exclusive deposit must still come first.
const EARLIEST_DEPOSIT_MS = 1500;
// Besides the response time, for an answer to the Hello that decides which deposit is sent.
const HELLO_ANSWER_TIMEOUT_MS = 250;
// A member who stays this long is promised to be counted.
const MIN_STAY_MS = 3000;

/** Updates each `state`, which the caller persists before it sends `state.deposit`. */
export class Depositor {
  proof: DepositProof | null = null;
  /** From each Hello until its gateway proves a deposit. */
  isProofDue = false;
  prepared: PreparedDeposit | null = null;
  #depositedAtMs = -Infinity;
  /** Whether a gateway's ledger has lacked a deposit of the voter after the cast began. */
  #isCastFirst = false;
  #hasCertificate = false;
  /** The age of the cast at which the deposit is due, and the one sent since the latest Hello. */
  #dueMs = Infinity;
  #sentDeposit: Deposit | null = null;
  /** After a deposit, the device would accept fewer refusals. */
  #isRefused = false;

  constructor(
    private readonly manifest: Manifest,
    private readonly credential: Credential,
    private readonly claims: ServerClaims,
  ) {}

  /** Forgets what gateways have said during an earlier cast. An early one counts as refused. */
  startCast(hasVotingOpened: boolean): void {
    this.proof = null;
    this.#isCastFirst = false;
    this.#isRefused = !hasVotingOpened;
    this.stopTimer();
  }

  /** Returns whether a reserve certificate would make the cast's deposit a fallback. */
  needsCertificate(state: DeviceState): boolean {
    const isUndecided = !state.deposit && canDeal(state) && !state.attempt?.seat;
    return isUndecided && this.manifest.rollSize > SMALL_ROLL_SIZE && !this.#hasCertificate;
  }

  /** Verifies the reserve's `certificate`, unless it is empty or the device has one. */
  async acceptCertificate(certificate: Uint8Array): Promise<void> {
    if (certificate.length === 0 || this.#hasCertificate) return;
    await verifyReserveProof(this.manifest, EMPTY_BYTES, certificate);
    this.#hasCertificate = true;
  }

  /** Schedules the deposit for the gateway that now gets a Hello. */
  startTimer(state: DeviceState, castDurationMs: number, responseTimeMs: number): void {
    const dueMs = Math.min(
      CLUSTER_DURATION_MS + responseTimeMs,
      LATEST_DEPOSIT_MS - responseTimeMs,
    );
    this.#dueMs = state.deposit ? 0 : Math.max(dueMs, EARLIEST_DEPOSIT_MS);
    if (this.needsCertificate(state) || state.earlier_deposit) {
      let answerMs = castDurationMs + responseTimeMs + HELLO_ANSWER_TIMEOUT_MS;
      // A slow handshake makes the response time seconds long.
      if (castDurationMs < MIN_STAY_MS) answerMs = Math.min(answerMs, LATEST_DEPOSIT_MS);
      this.#dueMs = Math.max(this.#dueMs, answerMs);
    }
    this.#sentDeposit = null;
  }

  /** Sends no unrequested deposit until the next Hello. */
  stopTimer(): void {
    this.#dueMs = Infinity;
  }

  /** Returns the time until the deposit is due, or null if the gateway needs none. */
  getDelayMs(castDurationMs: number): number | null {
    if (this.#dueMs === Infinity || this.#sentDeposit || this.proof || this.#isRefused) return null;
    return Math.max(this.#dueMs - castDurationMs, 0);
  }

  /** Returns `deposit`, unless it was the last one sent since the Hello. */
  selectUnsent(deposit: Deposit): Deposit | null {
    const sent = this.#sentDeposit;
    this.#sentDeposit = deposit;
    return sent && equalBytes(sent.public.signature, deposit.public.signature) ? null : deposit;
  }

  /**
   * Records `listed` if it is older than the cast. Returns whether a new Hello must name it.
   *
   * The age has grown since the gateway stated it, so no delay makes an older cast seem newer.
   */
  recordPrecedingDeposit(state: DeviceState, clock: CastClock, listed: ListedDeposit): boolean {
    const isNamed = listDepositDigests(state).some((digest) => equalBytes(digest, listed.digest));
    if (!canDeal(state) || isNamed) return false;
    if (this.#isCastFirst || listed.ageMs <= clock.getMaxChoiceAgeMs()) return false;
    state.preceding_deposit_digest = listed.digest;
    return true;
  }

  /** Computes the part of the next deposit that needs no choice. */
  prepareDeposit(election: ElectionContext): void {
    this.prepared = new PreparedDeposit(election);
  }

  /** Returns whether a first deposit of `attempt` is exclusive. */
  isExclusiveDue(state: DeviceState, attempt: Attempt, isRequested: boolean): boolean {
    if (attempt.seat || attempt.join.header.exposureCount > 0) return false;
    const isSmallRoll = this.manifest.rollSize <= SMALL_ROLL_SIZE;
    return isRequested || state.is_exclusive || isSmallRoll || !this.#hasCertificate;
  }

  /** Makes the cast's deposit from the undealt `attempt`. */
  async storeDeposit(
    election: ElectionContext,
    state: DeviceState,
    attempt: Attempt,
    isExclusive: boolean,
  ): Promise<void> {
    const secrets = await decryptSecrets(this.credential, attempt.encryptedSecrets);
    const prepared = this.prepared ?? new PreparedDeposit(election);
    this.prepared = null;
    const remainder = decodeRemainder(election, secrets);
    state.deposit = await prepared.createDeposit(attempt, remainder, isExclusive);
    state.deposit_count += 1;
    state.is_exclusive ||= isExclusive;
    this.#depositedAtMs = Date.now();
    this.claims.clear(); // An earlier refusal says nothing about this deposit.
  }

  /** Makes the stored fallback exclusive if `attempt` could still deal. Returns whether it did. */
  async upgradeFallback(state: DeviceState, attempt: Attempt): Promise<boolean> {
    const { deposit } = state;
    if (!deposit || !canDeal(state) || attempt.seat) return false;
    if (!equalBytes(deposit.public.join.header.signingKey, attempt.join.header.signingKey)) {
      return false;
    }
    state.deposit = await upgradeDeposit(this.manifest.digest, deposit, attempt.signingSeed);
    state.is_exclusive = true;
    this.#depositedAtMs = Date.now();
    return true;
  }

  /**
   * Counts one server's proof. Returns null unless the ledger has recently held its deposit.
   *
   * A proof that a recovery has dropped still verifies. That of a recent deposit is new.
   */
  async confirmEntry(
    state: DeviceState,
    entry: ProvenEntry,
    serverName: string,
  ): Promise<DepositProof | null> {
    const proven = await verifyDepositProof(this.manifest, entry, this.credential.voterIndex);
    return this.confirmDeposit(state, proven, serverName);
  }

  /** Does `confirmEntry` for an entry that the caller has verified. */
  confirmDeposit(
    state: DeviceState,
    proven: ProvenDeposit,
    serverName: string,
  ): DepositProof | null {
    const { proof } = this;
    const { digest, isFinal } = proven;
    if (proof && equalBytes(proof.digest, digest)) return proof;
    const isOwn = isOwnDeposit(state, digest);
    const isNew = isOwn && isRecent(this.#depositedAtMs);
    if (!isNew && !this.claims.confirmProof(bytesToHex(digest), serverName)) return null;
    const isSoleBallot = isOwn && !hasOtherBallot(state, proven);
    return (this.proof = { digest, isSoleBallot, isOwn, isFinal });
  }

  /**
   * Forgets `proof` if `frame` shows that its gateway lacks the deposit.
   *
   * A refusal also suspends the timer, until a gateway accepts the cast.
   */
  withdrawDeniedProof(state: DeviceState, frame: ServerFrame): void {
    const { tag } = frame;
    const isDenial = isDepositDenial(state, frame, this.isProofDue);
    const isAccepted = tag === "roster" || (tag === "waiting" && frame.reason !== "outage");
    if (isAccepted || tag === "refused") this.#isRefused = tag === "refused";
    if (tag === "deposit_request") this.#isCastFirst ||= !frame.listedDeposit;
    if (tag === "waiting") this.#isCastFirst ||= isDenial;
    if (!this.proof || !isDenial) return;
    // One server suffices, since the member only stays until f + 1 prove it again.
    this.claims.discardClaim(bytesToHex(this.proof.digest));
    this.proof = this.#sentDeposit = null;
    this.#depositedAtMs = -Infinity;
  }
}

/** Returns whether `digest` is that of this cast's deposit. */
export function isOwnDeposit(state: DeviceState, digest: Uint8Array): boolean {
  return hasDigest(state, state.deposit, digest);
}

/**
 * Returns whether a gateway that has the voter's deposit would not have sent `frame`.
 *
 * `isProofDue` holds from each Hello until its gateway proves a deposit.
 */
function isDepositDenial(state: DeviceState, frame: ServerFrame, isProofDue: boolean): boolean {
  if (frame.tag === "welcome") return !frame.depositEntry && !frame.receipt;
  if (frame.tag === "waiting" && frame.reason === "queued") {
    // A Hello that states a deposit gets a DepositRequest instead.
    return isProofDue && !getDepositKind(state);
  }
  if (frame.tag === "waiting") return isProofDue && ["lobby", "cluster"].includes(frame.reason);
  return frame.tag === "deposit_request" || frame.tag === "refused";
}

/** Returns whether an earlier deposit, or a seat that is not this cast's, may be counted. */
function hasOtherBallot(state: DeviceState, { clusterId }: ProvenDeposit): boolean {
  const { attempt } = state;
  if (state.deposit_count > 1) return true;
  if (!attempt?.seat) return clusterId !== null;
  const digest = computeCommitmentDigest(attempt.join.ballot);
  const isEarlierSeat = !state.cast_digests.some((item) => equalBytes(item, digest));
  return (
    isEarlierSeat || (clusterId !== null && !equalBytes(clusterId, attempt.seat.cluster.clusterId))
  );
}
