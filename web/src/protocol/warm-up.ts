/**
 * Work before the click that shortens the cast: key imports, and a first run of its code.
 *
 * A browser compiles a function at its first call, and a cast calls most of its functions only a
 * few times. The sample data is public and constant, and every result is discarded.
 */

import { concatBytes } from "../bytes.ts";
import { decryptOnce, deriveSecret, encryptOnce } from "../crypto/channel.ts";
import { BASE, decodePoints, decodeScalars, encodePoint, encodeScalars } from "../crypto/group.ts";
import { importKeyPair } from "../crypto/key-pair.ts";
import { computeShares, evaluateCommitments } from "../crypto/sharing.ts";
import { getSigningKey, getVerifyingKey, signMessage, verifySignature } from "../crypto/signing.ts";
import type { Manifest } from "../election/manifest.ts";
import { encodeMessage } from "../serialization.ts";
import { computeMacs } from "./confirmation-macs.ts";
import { createDeviceState, encodeDeviceState, type Seat } from "./device-state.ts";
import { decodeServerFrame, encodeDeviceFrame, ServerFrame } from "./frames.ts";
import { derivePairKeys } from "./pair-keys.ts";
import { hashRoster } from "./roster.ts";

/** A browser optimizes a function only after many calls. */
export const WARM_UP_COUNT = 4;
const SAMPLE_SIZE = 20;

/** Imports the servers' keys, and runs the codecs and the arithmetic of a cast on a sample roster. */
export async function warmUpCast(manifest: Manifest): Promise<void> {
  await Promise.all(manifest.servers.map((server) => getVerifyingKey(server.signingKey)));
  const { digest } = manifest;
  const signature = concatBytes(digest, digest);
  const positions = Array.from({ length: SAMPLE_SIZE }, (_, index) => index + 1);
  const header = {
    voterIndex: 0,
    attempt: 0,
    signingKey: digest,
    exchangeKey: digest,
    exposureCount: 0,
    ballotDigest: digest,
    signature,
  };
  const members = positions.map((voterIndex) => ({
    header: { ...header, voterIndex },
    voterKey: digest,
  }));
  const roster = {
    tag: "roster" as const,
    nonce: digest,
    members,
    rollProof: digest,
    grants: [],
    reserveProof: digest,
  };
  const { cluster, joinIds } = hashRoster(manifest, roster);
  const { clusterId } = cluster;
  const seat: Seat = {
    cluster,
    position: 1,
    pairKeys: derivePairKeys(joinIds, clusterId, 1),
    deal: { tag: "deal", clusterId, commitments: digest, shares: digest, signature },
    confirmedPositions: positions,
    partialSum: digest,
    certifiedPositions: null,
    hasReleased: false,
    hasDissolved: false,
    certificateSignatures: [],
  };
  const ballot = { commitment: digest, validityProof: digest, sealedPad: digest, padProof: digest };
  const attempt = { join: { header, ballot }, signingSeed: digest, encryptedSecrets: digest, seat };
  encodeDeviceState({ ...createDeviceState(digest, 0), attempt });
  encodeDeviceFrame({ tag: "confirm", clusterId, signature, macs: computeMacs(seat, positions) });
  const signatures = positions.map((position) => ({ position, signature }));
  const checkpoint = { term: 0, size: 0, root: digest, signatures: digest, kind: 0 };
  const entry = { index: 0, payload: digest, verdict: digest, proof: digest, checkpoint };
  const frames: ServerFrame[] = [
    roster,
    { tag: "proposal", clusterId, positions, shares: digest, commitments: digest },
    { tag: "certificate", clusterId, positions, signatures, macs: digest, permits: digest },
    { tag: "counted", receipt: { version: 0, manifest_digest: digest, voter_index: 0, entry } },
  ];
  for (const frame of frames) decodeServerFrame(encodeMessage(ServerFrame, frame));
  const signingKey = await getSigningKey(digest);
  await verifySignature(signingKey.publicKey, digest, await signMessage(signingKey, digest));
  const shares = computeShares([[1n], [2n]], SAMPLE_SIZE).flat();
  const exchangeKey = await importKeyPair("X25519", digest);
  const secret = await deriveSecret(exchangeKey, exchangeKey.publicKey);
  const ciphertext = await encryptOnce(secret, encodeScalars(shares));
  decodeScalars(await decryptOnce(secret, ciphertext), SAMPLE_SIZE);
  const point = encodePoint(BASE);
  evaluateCommitments(decodePoints(concatBytes(point, point), 2), SAMPLE_SIZE + 1);
}
