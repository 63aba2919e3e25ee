/** A device's answers to its coordinator: deal, confirm, release or dissolve. */

import { areArraysEqual } from "../arrays.ts";
import { EMPTY_BYTES, equalBytes } from "../bytes.ts";
import { computeRemainderCommitment } from "../crypto/ballot.ts";
import { encodePoint, encodeScalars } from "../crypto/group.ts";
import type { KeyPair } from "../crypto/key-pair.ts";
import { getSigningKey, signMessage } from "../crypto/signing.ts";
import { verifyServerSignatures } from "../election/checkpoint.ts";
import { computeDissolveDigest } from "../election/cluster.ts";
import { VerificationError } from "../errors.ts";
import { authenticateSigners, computeMacs } from "./confirmation-macs.ts";
import type { ElectionContext } from "./context.ts";
import type { Attempt, Seat } from "./device-state.ts";
import {
  computeDealDigest,
  computeJoinId,
  computePermitDigest,
  computeSetDigest,
  computeSharesDigest,
} from "./digests.ts";
import type {
  Certificate,
  ClusterRequest,
  DeviceFrame,
  Excluded,
  Proposal,
  Roster,
} from "./frames.ts";
import { decodeRemainder, SEED_SIZE } from "./join.ts";
import { derivePairKeys } from "./pair-keys.ts";
import { packJoinKeys, verifyReserveProof } from "./reserve-proof.ts";
import {
  getClusterSize,
  type HashedRoster,
  verifyCertificate,
  verifyMembers,
  verifySet,
} from "./roster.ts";
import { derivePairSecrets, InvalidShareError, ShareExchange } from "./shares.ts";

/**
 * Verifies the members of `roster`, and returns the seat of `attempt` with its deal.
 * `secrets` is the plaintext of `attempt.encryptedSecrets`.
 */
export async function createSeat(
  election: ElectionContext,
  attempt: Attempt,
  secrets: Uint8Array,
  roster: Roster,
  { cluster, joinIds }: HashedRoster,
): Promise<Seat> {
  const { manifest } = election;
  const joinId = computeJoinId(manifest.digest, attempt.join.header);
  const position = 1 + joinIds.findIndex((item) => equalBytes(item, joinId));
  if (position === 0) throw new VerificationError("the roster does not contain this device's join");
  await verifyMembers(manifest, roster, joinIds);
  const joinKeys = packJoinKeys(roster.members.map((member) => member.header));
  await verifyReserveProof(manifest, joinKeys, roster.reserveProof);
  const pairSecrets = await derivePairSecrets(secrets.subarray(0, SEED_SIZE), roster);
  const pairKeys = derivePairKeys(pairSecrets, cluster.clusterId, position);
  const exchange = new ShareExchange(election, { cluster, position, pairKeys });
  const remainder = {
    opening: decodeRemainder(election, secrets),
    commitment: encodePoint(
      computeRemainderCommitment(election.commitmentKey, attempt.join.ballot),
    ),
  };
  const { commitments, shares } = await exchange.dealShares(remainder, pairSecrets);
  const sharesDigest = computeSharesDigest(shares);
  const digest = computeDealDigest(cluster.clusterId, position, commitments, sharesDigest);
  const signature = await signMessage(await getSigningKey(attempt.signingSeed), digest);
  return {
    cluster,
    position,
    pairKeys,
    deal: { tag: "deal", clusterId: cluster.clusterId, commitments, shares, signature },
    confirmedPositions: null,
    partialSum: EMPTY_BYTES,
    certifiedPositions: null,
    hasReleased: false,
    hasDissolved: false,
    certificateSignatures: [],
  };
}

/** Updates `seat` and returns replies. The caller persists `seat` before it sends a reply. */
export class Member {
  readonly #exchange: ShareExchange;
  readonly #clusterId: Uint8Array;

  constructor(
    private readonly election: ElectionContext,
    private readonly seat: Seat,
    private readonly signingKey: KeyPair,
  ) {
    this.#exchange = new ShareExchange(election, seat);
    this.#clusterId = seat.cluster.clusterId;
  }

  /** Returns the reply to `request`, if it has one. */
  answerRequest(request: Exclude<ClusterRequest, Excluded>): Promise<DeviceFrame | null> {
    switch (request.tag) {
      case "proposal":
        return this.confirmSet(request);
      case "certificate":
        return this.releaseSum(request);
      case "poll":
        return this.describeProgress();
      case "dissolve_request":
        return this.dissolveCluster();
    }
  }

  /** Checks `proposal` and signs its set. A member signs one set for a cluster, which has it. */
  async confirmSet(proposal: Proposal): Promise<DeviceFrame> {
    const { seat } = this;
    const clusterId = this.#clusterId;
    if (seat.hasDissolved) return this.#signDissolve();
    if (!seat.confirmedPositions) {
      verifySet(seat.cluster, proposal.positions);
      if (!proposal.positions.includes(seat.position)) {
        throw new VerificationError(`the proposed set omits position ${seat.position}`);
      }
      let partialSum;
      try {
        partialSum = this.#exchange.sumShares(await this.#exchange.decryptShares(proposal));
      } catch (error) {
        if (!(error instanceof InvalidShareError)) throw error;
        return { tag: "complaint", clusterId };
      }
      if (!this.#exchange.matchesCommitments(partialSum, proposal.commitments)) {
        return { tag: "complaint", clusterId };
      }
      seat.confirmedPositions = proposal.positions;
      seat.partialSum = encodeScalars(partialSum);
    } else if (!areArraysEqual(seat.confirmedPositions, proposal.positions)) {
      throw new VerificationError("the server proposed a second set for one cluster");
    }
    const signature = await this.#signSet(proposal.positions);
    return { tag: "confirm", clusterId, signature, macs: computeMacs(seat, proposal.positions) };
  }

  /** Returns the partial sum, if this member confirmed the certified set and has not dissolved. */
  async releaseSum(certificate: Certificate): Promise<DeviceFrame | null> {
    const { seat, election } = this;
    await verifyCertificate(seat.cluster, certificate, authenticateSigners(seat, certificate));
    const knownSets = [seat.confirmedPositions, seat.certifiedPositions];
    if (
      knownSets.some((positions) => positions && !areArraysEqual(positions, certificate.positions))
    ) {
      throw new VerificationError("the server certified a second set for one cluster");
    }
    seat.certifiedPositions = certificate.positions;
    if (seat.hasDissolved) return this.#signDissolve();
    if (!seat.confirmedPositions) return null;
    const { manifest } = election;
    const digest = computePermitDigest(this.#clusterId, certificate.positions);
    await verifyServerSignatures(manifest, certificate.permits, digest, manifest.faultLimit + 1);
    seat.hasReleased = true;
    if (!seat.certificateSignatures.length) seat.certificateSignatures = certificate.signatures;
    return { tag: "release", clusterId: this.#clusterId, partialSum: seat.partialSum };
  }

  /** Returns what a successor needs to finish or dissolve the cluster. */
  async describeProgress(): Promise<DeviceFrame> {
    const { hasDissolved, hasReleased, confirmedPositions, cluster, certificateSignatures } =
      this.seat;
    if (hasDissolved) return this.#signDissolve();
    const confirmation = confirmedPositions && (await this.#signSet(confirmedPositions));
    const memberCount = getClusterSize(cluster);
    return {
      tag: "progress",
      clusterId: this.#clusterId,
      memberCount,
      confirmation,
      hasReleased,
      certificateSignatures,
    };
  }

  /** Promises never to release. A member that has released says so instead. */
  dissolveCluster(): Promise<DeviceFrame> {
    this.seat.hasDissolved = !this.seat.hasReleased;
    return this.describeProgress();
  }

  #signSet(positions: readonly number[]): Promise<Uint8Array> {
    return signMessage(this.signingKey, computeSetDigest(this.#clusterId, positions));
  }

  async #signDissolve(): Promise<DeviceFrame> {
    const { position } = this.seat;
    const { clusterId, keys } = this.seat.cluster;
    const signature = await signMessage(this.signingKey, computeDissolveDigest(clusterId));
    return { tag: "dissolve", clusterId, keys, signature: { position, signature } };
  }
}
