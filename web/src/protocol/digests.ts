/** The digests of `ruvera.protocol.digests`. */

import { hashFields } from "../crypto/hashing.ts";
import { getCommitmentDigestSize } from "../election/limits.ts";
import type { Manifest } from "../election/manifest.ts";
import type { JoinHeader, SealedBallot } from "./frames.ts";

export function computeCommitmentDigest(manifest: Manifest, ballot: SealedBallot): Uint8Array {
  return hashFields("commitment", ballot.commitments).slice(0, getCommitmentDigestSize(manifest));
}

export function computeBallotDigest(manifest: Manifest, ballot: SealedBallot): Uint8Array {
  const proofs = manifest.version >= 3 ? [ballot.validityProof, ballot.sealedShareProof] : [];
  return hashFields("ballot", ballot.commitments, ballot.sealedShare, ...proofs);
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
    Number(header.exposureCount),
    header.ballotDigest,
  );
}

export function computeGatewayDigest(manifestDigest: Uint8Array, gatewayName: string): Uint8Array {
  return hashFields("gateway", manifestDigest, new TextEncoder().encode(gatewayName));
}

export function computePresenceDigest(
  manifestDigest: Uint8Array,
  gatewayName: string,
  challenge: Uint8Array,
): Uint8Array {
  return hashFields("presence", manifestDigest, new TextEncoder().encode(gatewayName), challenge);
}

export function computeBallotContext(
  manifestDigest: Uint8Array,
  voterIndex: number,
  signingKey: Uint8Array,
): Uint8Array {
  return hashFields("ballot-context", manifestDigest, voterIndex, signingKey);
}

export function computeReleaseContext(clusterId: Uint8Array, position: number): Uint8Array {
  return hashFields("release-context", clusterId, position);
}

export function computeSharesDigest(manifest: Manifest, shares: Uint8Array): Uint8Array {
  return manifest.version >= 3 ? hashFields("shares", shares) : new Uint8Array();
}

export function computeDealDigest(
  clusterId: Uint8Array,
  position: number,
  commitments: Uint8Array,
  sharesDigest: Uint8Array,
): Uint8Array {
  const fields = sharesDigest.length > 0 ? [commitments, sharesDigest] : [commitments];
  return hashFields("deal", clusterId, position, hashFields("coefficients", ...fields));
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
