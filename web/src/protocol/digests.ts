/** The digests of `ruvera.protocol.digests`. */

import type { SealedBallot } from "../crypto/ballot.ts";
import { hashFields } from "../crypto/hashing.ts";
import { COMMITMENT_DIGEST_SIZE } from "../election/limits.ts";
import type { JoinHeader } from "./frames.ts";

export function computeCommitmentDigest(ballot: SealedBallot): Uint8Array {
  return hashFields("commitment", ballot.commitment).slice(0, COMMITMENT_DIGEST_SIZE);
}

export function computeBallotDigest(ballot: SealedBallot): Uint8Array {
  const { commitment, sealedPad, validityProof, padProof } = ballot;
  return hashFields("ballot", commitment, sealedPad, validityProof, padProof);
}

export function computeJoinId(
  manifestDigest: Uint8Array,
  header: Omit<JoinHeader, "signature">,
): Uint8Array {
  return hashFields(
    "join",
    manifestDigest,
    header.voterIndex,
    header.attempt,
    header.signingKey,
    header.exchangeKey,
    header.exposureCount,
    header.ballotDigest,
  );
}

export function computeGatewayDigest(manifestDigest: Uint8Array, gatewayName: string): Uint8Array {
  return hashFields("gateway", manifestDigest, new TextEncoder().encode(gatewayName));
}

export function computeBallotContext(
  manifestDigest: Uint8Array,
  voterIndex: number,
  signingKey: Uint8Array,
): Uint8Array {
  return hashFields("ballot-context", manifestDigest, voterIndex, signingKey);
}

export function computeSharesDigest(shares: Uint8Array): Uint8Array {
  return hashFields("shares", shares);
}

export function computeDealDigest(
  clusterId: Uint8Array,
  position: number,
  commitments: Uint8Array,
  sharesDigest: Uint8Array,
): Uint8Array {
  return hashFields(
    "deal",
    clusterId,
    position,
    hashFields("coefficients", commitments, sharesDigest),
  );
}

export function computeSetDigest(clusterId: Uint8Array, positions: readonly number[]): Uint8Array {
  return hashFields("confirm", clusterId, Uint8Array.from(positions));
}

export function computePermitDigest(
  clusterId: Uint8Array,
  positions: readonly number[],
): Uint8Array {
  return hashFields("release-permit", clusterId, Uint8Array.from(positions));
}
