/**
 * The rules of a device's deposit: a port of `ruvera.protocol.depositor`.
 *
 * A cast has at most one deposit. It is persisted before it is sent. Only its kind can change, from
 * fallback to exclusive, since a recovery may drop the reserve.
 * The proof is not persisted, since a recovery may drop its entry while the device is away. It is
 * withdrawn when a gateway lacks the deposit, since the ledger can also delete one.
 *
 * A peer cluster counts the cast instead of a recorded deposit only if the cast names that deposit as
 * its own or as an older one.
 */

import { bytesToHex, equalBytes } from "../bytes.ts";
import type { ProvenEntry } from "../election/checkpoint.ts";
import type { Credential } from "../election/credentials.ts";
import { type ProvenDeposit, verifyDepositProof } from "../election/deposit-proof.ts";
import type { Manifest } from "../election/manifest.ts";
import { type CastClock, isRecent } from "./cast-clock.ts";
import type { ElectionContext } from "./context.ts";
import { computeDepositDigest, PreparedDeposit, upgradeDeposit } from "./deposit.ts";
import { type Attempt, decryptSecrets, type DeviceState } from "./device-state.ts";
import { computeCommitmentDigest } from "./digests.ts";
import type { Deposit, DepositRequest, ListedDeposit, ServerFrame } from "./frames.ts";
import { decodeRemainder } from "./join.ts";
import { verifyJoinIsListed, verifyReserveProof } from "./reserve-proof.ts";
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

/** Updates each `state`, which the caller persists before it sends `state.deposit`. */
export class Depositor {
  proof: DepositProof | null = null;
  /** From each Hello until its gateway proves a deposit. */
  isProofDue = false;
  prepared: PreparedDeposit | null = null;
  #depositedAtMs = -Infinity;
  /** Whether a gateway's ledger has lacked a deposit of the voter after the cast began. */
  #isCastFirst = false;

  constructor(
    private readonly manifest: Manifest,
    private readonly credential: Credential,
    private readonly claims: ServerClaims,
  ) {}

  /** Forgets what gateways have said during an earlier cast. */
  startCast(): void {
    this.proof = null;
    this.#isCastFirst = false;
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

  /** Returns whether a first deposit of `attempt` is exclusive, or throws VerificationError. */
  async isExclusiveDue(
    state: DeviceState,
    attempt: Attempt,
    { isExclusive, reserveProof, joinKeys }: DepositRequest,
  ): Promise<boolean> {
    if (attempt.seat || attempt.join.header.exposureCount > 0) return false;
    const isSmallRoll = this.manifest.rollSize <= SMALL_ROLL_SIZE;
    if (isExclusive || state.is_exclusive || isSmallRoll || reserveProof.length === 0) return true;
    verifyJoinIsListed(attempt.join.header, joinKeys);
    await verifyReserveProof(this.manifest, joinKeys, reserveProof);
    return false;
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

  /** Makes the stored `deposit` exclusive if it is a fallback of `attempt`, which could still deal. */
  async upgradeFallback(state: DeviceState, attempt: Attempt, deposit: Deposit): Promise<void> {
    const { signingKey } = deposit.public.join.header;
    const isUndealt = canDeal(state) && !attempt.seat;
    if (!isUndealt || !equalBytes(signingKey, attempt.join.header.signingKey)) return;
    state.deposit = await upgradeDeposit(this.manifest.digest, deposit, attempt.signingSeed);
    state.is_exclusive = true;
    this.#depositedAtMs = Date.now();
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

  /** Forgets `proof` if `frame` shows that its gateway lacks the deposit. */
  withdrawDeniedProof(frame: ServerFrame): void {
    if (frame.tag === "deposit_request") this.#isCastFirst ||= !frame.listedDeposit;
    if (frame.tag === "waiting") this.#isCastFirst ||= isDepositDenial(frame, this.isProofDue);
    if (!this.proof || !isDepositDenial(frame, this.isProofDue)) return;
    // One server suffices, since the member only stays until f + 1 prove it again.
    this.claims.discardClaim(bytesToHex(this.proof.digest));
    this.proof = null;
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
function isDepositDenial(frame: ServerFrame, isProofDue: boolean): boolean {
  if (frame.tag === "welcome") return !frame.depositEntry && !frame.receipt;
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
