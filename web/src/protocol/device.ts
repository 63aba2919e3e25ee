/** The state machine of a voter's device: a port of `ruvera.protocol.device`. */

import { EMPTY_BYTES, equalBytes } from "../bytes.ts";
import { importKeyPair } from "../crypto/key-pair.ts";
import { verifyProvenEntry } from "../election/checkpoint.ts";
import type { Credential } from "../election/credentials.ts";
import { type Receipt, type ReceiptDetails, verifyVoterReceipt } from "../election/receipt.ts";
import { VerificationError } from "../errors.ts";
import type { ElectionContext } from "./context.ts";
import {
  type Attempt,
  type DeviceState,
  encodeDeviceState,
  loadDeviceState,
  type Seat,
} from "./device-state.ts";
import { computeCommitmentDigest } from "./digests.ts";
import {
  type ClusterRequest,
  decodeServerFrame,
  type DeviceFrame,
  type Excluded,
  PROTOCOL_VERSION,
  type RefusalReason,
  type Roster,
} from "./frames.ts";
import { createAttempt } from "./join.ts";
import { createSeat, Member } from "./member.ts";
import { deriveCluster, isDissolved, verifyCertificate } from "./roster.ts";

export type Stage = "idle" | "joined" | "dealt" | "confirmed" | "released" | "saved";
export type FailureReason = RefusalReason | "no_receipt";
export type CastResult =
  | { reason: "saved" | "already_voted"; receipt: Receipt; details: ReceiptDetails }
  | { reason: FailureReason };

/**
 * The driver's next actions, in order: persist `state`, send `frame`, report `result`.
 *
 * With `retryAfterMs` the driver disconnects and tries another server after that delay. It also
 * fails over if no frame arrives within `nextFrameMs` plus the round trip.
 */
export interface Step {
  state?: Uint8Array;
  frame?: DeviceFrame | null;
  result?: CastResult;
  retryAfterMs?: number;
  nextFrameMs?: number;
}

interface FinalStep extends Step {
  result: CastResult;
}

/**
 * One voter on one device. Calls must not overlap. Every method that a server's data reaches may
 * throw VerificationError, after which the driver connects to another server.
 */
export class Device {
  readonly #state: DeviceState;
  #choice: number | null = null;
  #responseTimeMs = 0;
  #hasClockRefusal = false;

  constructor(
    private readonly election: ElectionContext,
    readonly credential: Credential,
    storedState: Uint8Array | null,
  ) {
    this.#state = loadDeviceState(storedState, election.manifest.digest, credential.voterIndex);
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
    return this.#state.attempt !== null && this.#state.cast_digests.length > 0;
  }

  /** The digest of each ballot commitment of the current cast. */
  get castDigests(): readonly Uint8Array[] {
    return this.#state.cast_digests;
  }

  get storedReceipt(): Receipt | null {
    return this.#state.receipt;
  }

  /** Starts a cast. An attempt that has dealt is resolved first, since it may still be counted. */
  async cast(choice: number): Promise<Step> {
    const { slotCount } = this.election.manifest;
    if (!Number.isInteger(choice) || choice < 0 || choice > slotCount) {
      throw new RangeError(`choice is ${choice}, expected 0 to ${slotCount}`);
    }
    const state = this.#state;
    state.cast_digests = [];
    if (state.receipt) return this.handleReceipt(state.receipt);
    this.#choice = choice;
    if (!state.attempt?.seat) await this.#startAttempt(choice);
    return { state: encodeDeviceState(state) };
  }

  /** Returns the first frame of a connection. */
  buildHello(responseTimeMs: number, earlierWaitMs = 0): DeviceFrame {
    this.#responseTimeMs = responseTimeMs;
    const { join, seat } = this.#getAttempt();
    return {
      tag: "hello",
      version: PROTOCOL_VERSION,
      manifestDigest: this.election.manifest.digest,
      join,
      clusterId: seat?.cluster.clusterId ?? null,
      responseTimeMs,
      arrivalToken: this.#state.arrival_token ?? null,
      earlierWaitMs,
    };
  }

  /** Processes one frame from the gateway. */
  async handleFrame(data: Uint8Array): Promise<Step> {
    const frame = decodeServerFrame(data);
    switch (frame.tag) {
      case "roster":
        return this.#handleRoster(frame);
      case "counted":
        return this.handleReceipt(frame.receipt);
      case "waiting":
        return {
          frame: frame.isReplyRequired ? { tag: "present" } : null,
          nextFrameMs: frame.nextFrameMs,
        };
      case "arrival_token":
        this.#state.arrival_token = frame;
        return { state: encodeDeviceState(this.#state) };
      case "retry_after":
        return { retryAfterMs: frame.delayMs };
      case "refused":
        return this.#handleRefusal(frame.reason);
      default:
        return this.#handleRequest(frame);
    }
  }

  /** Verifies and stores `receipt`, and erases the choice and every secret of the attempt. */
  async handleReceipt(receipt: Receipt): Promise<FinalStep> {
    const state = this.#state;
    const details = await verifyVoterReceipt(this.election.manifest, receipt, state.voter_index);
    state.cast_digests = state.cast_digests.filter((digest) =>
      equalBytes(digest, details.commitmentDigest),
    );
    state.receipt = receipt;
    state.attempt = this.#choice = null;
    const reason = state.cast_digests.length > 0 ? "saved" : "already_voted";
    return { state: encodeDeviceState(state), result: { reason, receipt, details } };
  }

  /** Ends the cast at the client's own deadline. */
  giveUp(): FinalStep {
    return this.#finishCast("no_receipt");
  }

  #getAttempt(): Attempt {
    if (!this.#state.attempt) throw new Error("the device has no cast in progress");
    return this.#state.attempt;
  }

  async #startAttempt(choice: number): Promise<void> {
    const state = this.#state;
    state.attempt = await createAttempt(this.election, this.credential, state, choice);
    state.attempt_count += 1;
    state.cast_digests.push(computeCommitmentDigest(state.attempt.join.ballot));
  }

  async #handleRoster(roster: Roster): Promise<Step> {
    const attempt = this.#getAttempt();
    const cluster = deriveCluster(this.election.manifest, roster);
    if (attempt.seat) {
      if (!equalBytes(attempt.seat.cluster.clusterId, cluster.clusterId)) {
        throw new VerificationError("the server sent a second roster for one join");
      }
      return { frame: attempt.seat.deal };
    }
    attempt.seat = await createSeat(this.election, attempt, roster, cluster);
    attempt.remainders = attempt.exchangeSeed = EMPTY_BYTES;
    return { state: encodeDeviceState(this.#state), frame: attempt.seat.deal };
  }

  async #handleRequest(request: ClusterRequest): Promise<Step> {
    const { seat, signingSeed } = this.#getAttempt();
    if (!seat || !equalBytes(request.clusterId, seat.cluster.clusterId)) {
      throw new VerificationError("the frame is for a cluster that this device has not dealt in");
    }
    if (request.tag === "excluded") return this.#handleExclusion(seat, request);
    const member = new Member(this.election, seat, await importKeyPair("Ed25519", signingSeed));
    const frame = await answerRequest(member, request);
    return { state: encodeDeviceState(this.#state), frame };
  }

  async #handleExclusion(seat: Seat, frame: Excluded): Promise<Step> {
    const state = this.#state;
    const { cluster } = seat;
    const entry = await verifyProvenEntry(this.election.manifest, frame.entry);
    let isExposed = true;
    if (entry.tag === "cluster_aborted" && equalBytes(entry.clusterId, cluster.clusterId)) {
      isExposed = !(await isDissolved(cluster, entry.dissolveProof));
    } else if (
      entry.tag === "subtotal_committed" &&
      equalBytes(entry.subtotal.clusterId, cluster.clusterId) &&
      !entry.subtotal.voterIndexes.includes(state.voter_index)
    ) {
      if (frame.certificate) await verifyCertificate(cluster, frame.certificate);
      const certifiedSet = seat.certifiedSet ?? frame.certificate;
      isExposed = !certifiedSet || certifiedSet.positions.includes(seat.position);
    } else if (entry.tag !== "election_closed") {
      throw new VerificationError("the ledger entry does not exclude this voter");
    }
    state.is_exposed ||= isExposed;
    state.attempt = null;
    if (entry.tag === "election_closed") return this.#finishCast("closed");
    if (this.#choice === null) return this.#finishCast("no_receipt");
    await this.#startAttempt(this.#choice);
    return { state: encodeDeviceState(state), frame: this.buildHello(this.#responseTimeMs) };
  }

  #handleRefusal(reason: RefusalReason): Step {
    if (this.#getAttempt().seat) {
      // Only a ledger entry can show that a dealt ballot will not be counted.
      throw new VerificationError(`unproven refusal after the deal: ${reason}`);
    }
    if ((reason === "not_open" || reason === "closed") && !this.#hasClockRefusal) {
      // One server's clock may be wrong, so a second server has to repeat the refusal.
      this.#hasClockRefusal = true;
      return { retryAfterMs: 0 };
    }
    return this.#finishCast(reason);
  }

  #finishCast(reason: FailureReason): FinalStep {
    const state = this.#state;
    this.#choice = null;
    state.cast_digests = [];
    if (!state.attempt?.seat) state.attempt = null;
    return { state: encodeDeviceState(state), result: { reason } };
  }
}

function answerRequest(
  member: Member,
  request: Exclude<ClusterRequest, Excluded>,
): Promise<DeviceFrame | null> {
  switch (request.tag) {
    case "proposal":
      return member.confirmSet(request);
    case "certificate":
      return member.releaseSum(request);
    case "dealer_commitments":
      return member.reportDealer(request);
    case "poll":
      return member.describeProgress();
    case "dissolve_request":
      return member.dissolveCluster();
  }
}
