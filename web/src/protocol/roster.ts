/** The rules for a roster, a set, a certificate and a dissolve proof. */

import type * as z from "zod/mini";
import { hasDuplicates, isStrictlyAscending, zipArrays } from "../arrays.ts";
import { concatBytes } from "../bytes.ts";
import { hashFields } from "../crypto/hashing.ts";
import { verifySignature } from "../crypto/signing.ts";
import { verifyMemberKeys } from "../election/amendments.ts";
import {
  computeClusterId,
  computeDissolveDigest,
  type DissolveProof,
  RosterKeys,
  verifyMemberSignatures,
} from "../election/cluster.ts";
import {
  computeConfirmationQuorum,
  computeDissolveQuorum,
  computeThreshold,
  MIN_SET_SIZE,
} from "../election/limits.ts";
import type { Manifest } from "../election/manifest.ts";
import { verifyNamed } from "../election/verification.ts";
import { VerificationError } from "../errors.ts";
import { Bytes32, defineRecord, Index } from "../serialization.ts";
import { computeJoinId, computeSetDigest } from "./digests.ts";
import type { Certificate, Roster } from "./frames.ts";

/** What the steps after the roster need to know about it. */
export const Cluster = defineRecord({
  clusterId: Bytes32,
  keys: RosterKeys,
  threshold: Index,
});
export type Cluster = z.output<typeof Cluster>;

export function getClusterSize(cluster: Cluster): number {
  return cluster.keys.signingKeys.length;
}

/** A roster's cluster, and the join ID of each member. */
export interface HashedRoster {
  cluster: Cluster;
  joinIds: Uint8Array[];
}

/** Returns the digests of `roster`, if it has enough distinct, unexposed voters. */
export function hashRoster(manifest: Manifest, roster: Roster): HashedRoster {
  const headers = roster.members.map((member) => member.header);
  if (headers.length < MIN_SET_SIZE) {
    throw new VerificationError(
      `roster has ${headers.length} members, expected at least ${MIN_SET_SIZE}`,
    );
  }
  if (hasDuplicates(headers.map((header) => header.voterIndex))) {
    throw new VerificationError("roster lists a voter twice");
  }
  if (headers.some((header) => header.exposureCount > 0)) {
    throw new VerificationError("roster lists an exposed voter");
  }
  const joinIds = headers.map((header) => computeJoinId(manifest.digest, header));
  const signatures = concatBytes(...headers.map((header) => header.signature));
  const keys = {
    rosterDigest: hashFields("roster", roster.nonce, concatBytes(...joinIds), signatures),
    signingKeys: headers.map((header) => header.signingKey),
  };
  const threshold = computeThreshold(headers.length);
  const clusterId = computeClusterId(manifest.digest, keys);
  return { cluster: { clusterId, keys, threshold }, joinIds };
}

/**
 * Verifies that every member of `roster` has a proven key and signed its header.
 * The voters must be distinct, which `hashRoster` checks when it returns `joinIds`.
 */
export async function verifyMembers(
  manifest: Manifest,
  roster: Roster,
  joinIds: readonly Uint8Array[],
): Promise<void> {
  const voterKeys = new Map(roster.members.map((item) => [item.header.voterIndex, item.voterKey]));
  await verifyMemberKeys(manifest, voterKeys, roster.rollProof, roster.grants);
  await Promise.all(
    zipArrays(roster.members, joinIds).map(([{ header, voterKey }, joinId]) =>
      verifyNamed(`join of voter ${header.voterIndex}`, () =>
        verifySignature(voterKey, joinId, header.signature),
      ),
    ),
  );
}

/** Verifies that the sum of the ballots at `positions` may leave the cluster. */
export function verifySet(cluster: Cluster, positions: readonly number[]): void {
  const size = getClusterSize(cluster);
  if (!isStrictlyAscending([0, ...positions, size + 1])) {
    throw new VerificationError(`positions are not strictly ascending within 1 to ${size}`);
  }
  if (positions.length < MIN_SET_SIZE) {
    throw new VerificationError(
      `set has ${positions.length} members, expected at least ${MIN_SET_SIZE}`,
    );
  }
}

/**
 * Verifies that exactly a confirmation quorum confirmed the valid set in `certificate`.
 * `authenticatedPositions` are the signers whose MAC of that set the caller has verified.
 */
export function verifyCertificate(
  cluster: Cluster,
  certificate: Certificate,
  authenticatedPositions: readonly number[],
): Promise<void> {
  const quorum = computeConfirmationQuorum(getClusterSize(cluster), cluster.threshold);
  return verifySigners(cluster, certificate, quorum, authenticatedPositions);
}

/** Verifies the t signers that evidence keeps of `certificate`. They authorize no release. */
export function verifyConfirmations(cluster: Cluster, certificate: Certificate): Promise<void> {
  return verifySigners(cluster, certificate, cluster.threshold, []);
}

async function verifySigners(
  cluster: Cluster,
  { positions, signatures }: Certificate,
  signerCount: number,
  authenticatedPositions: readonly number[],
): Promise<void> {
  verifySet(cluster, positions);
  if (signatures.length !== signerCount) {
    throw new VerificationError(
      `certificate has ${signatures.length} signatures, expected ${signerCount}`,
    );
  }
  const digest = computeSetDigest(cluster.clusterId, positions);
  await verifyMemberSignatures(
    cluster.keys,
    digest,
    signatures,
    signerCount,
    authenticatedPositions,
  );
}

/** Returns whether `proof` shows that nobody can assemble a sum of `cluster`. */
export async function isDissolved(cluster: Cluster, proof: DissolveProof | null): Promise<boolean> {
  const digest = computeDissolveDigest(cluster.clusterId);
  const quorum = computeDissolveQuorum(getClusterSize(cluster), cluster.threshold);
  try {
    await verifyMemberSignatures(cluster.keys, digest, proof?.signatures ?? [], quorum);
    return true;
  } catch (error) {
    if (error instanceof VerificationError) return false;
    throw error;
  }
}
