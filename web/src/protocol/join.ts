/** Creation of a join. */

import { getItem, zipArrays } from "../arrays.ts";
import { concatBytes, randomBytes } from "../bytes.ts";
import { commitOpenings, generateOpening, type Opening, PADDED_BITS } from "../crypto/elgamal.ts";
import { encodePoints, encodeScalars, generateScalar } from "../crypto/group.ts";
import { importKeyPair } from "../crypto/key-pair.ts";
import { proveBallot, sealWithProof } from "../crypto/proofs.ts";
import { signMessage } from "../crypto/signing.ts";
import type { Credential } from "../election/credentials.ts";
import type { Manifest } from "../election/manifest.ts";
import type { ElectionContext } from "./context.ts";
import { type Attempt, decryptSecrets, type DeviceState, encryptSecrets } from "./device-state.ts";
import { computeBallotContext, computeBallotDigest, computeJoinId } from "./digests.ts";
import type { SealedBallot } from "./frames.ts";

/** The parts of one join that do not depend on the choice. Use it for one join only. */
export type PreparedJoin = Awaited<ReturnType<typeof prepareJoin>>;

/** Returns fresh keys and a fresh sealed share for one join of `voterIndex`. */
export async function prepareJoin({ manifest, electionKey }: ElectionContext, voterIndex: number) {
  const startMs = performance.now();
  const signingSeed = randomBytes(32);
  const exchangeSeed = randomBytes(32);
  const signingKey = (await importKeyPair("Ed25519", signingSeed)).publicKey;
  const exchangeKey = (await importKeyPair("X25519", exchangeSeed)).publicKey;
  const proofContext = computeBallotContext(manifest.digest, voterIndex, signingKey);
  const masks = Array.from({ length: manifest.slotCount }, generateOpening);
  const sealedShare = sealWithProof(electionKey, proofContext, masks);
  const keys = { signingSeed, exchangeSeed, signingKey, exchangeKey };
  return { ...keys, proofContext, masks, ...sealedShare, durationMs: performance.now() - startMs };
}

/** Returns the next attempt after `state`, with a fresh ballot for `choice`. */
export async function createAttempt(
  election: ElectionContext,
  credential: Credential,
  state: DeviceState,
  prepared: PreparedJoin,
  choice: number,
): Promise<Attempt> {
  const { digest } = election.manifest;
  const { signingSeed, exchangeSeed, signingKey, exchangeKey } = prepared;
  const { ballot, remainders } = sealBallot(election, prepared, choice);
  const header = {
    voterIndex: credential.voterIndex,
    attempt: state.attempt_count,
    signingKey,
    exchangeKey,
    exposureCount: state.exposure_count,
    ballotDigest: computeBallotDigest(election.manifest, ballot),
  };
  const signature = await signMessage(credential.signingKey, computeJoinId(digest, header));
  const join = { header: { ...header, signature }, ballot };
  const encryptedSecrets = await encryptSecrets(credential, concatBytes(exchangeSeed, remainders));
  return { join, signingSeed, encryptedSecrets, seat: null };
}

/**
 * Returns the undealt `attempt` as number `attemptIndex`, with a join ID that no server knows.
 * The ballot's proofs bind only the signing key, so they stay valid.
 */
export async function replaceExchangeKey(
  { digest }: Manifest,
  credential: Credential,
  attempt: Attempt,
  attemptIndex: number,
): Promise<Attempt> {
  const exchangeSeed = randomBytes(32);
  const exchangeKey = (await importKeyPair("X25519", exchangeSeed)).publicKey;
  const header = { ...attempt.join.header, attempt: attemptIndex, exchangeKey };
  header.signature = await signMessage(credential.signingKey, computeJoinId(digest, header));
  const secrets = await decryptSecrets(credential, attempt.encryptedSecrets);
  secrets.set(exchangeSeed);
  const encryptedSecrets = await encryptSecrets(credential, secrets);
  return { ...attempt, join: { ...attempt.join, header }, encryptedSecrets };
}

/** Returns the sealed ballot and the encoded remainders to share with the cluster. */
function sealBallot(
  { manifest, electionKey }: ElectionContext,
  { proofContext, masks, ciphertexts, proof }: PreparedJoin,
  choice: number,
): { ballot: SealedBallot; remainders: Uint8Array } {
  const openings = Array.from({ length: manifest.slotCount }, (_, slot): Opening => [
    getItem(PADDED_BITS, Number(choice === slot + 1)),
    generateScalar(),
  ]);
  const commitments = encodePoints(commitOpenings(electionKey, openings));
  const validityProof = proveBallot(electionKey, proofContext, commitments, openings);
  const remainders = zipArrays(openings.flat(), masks.flat()).map(
    ([secret, mask]) => secret - mask,
  );
  return {
    ballot: { commitments, validityProof, sealedShare: ciphertexts, sealedShareProof: proof },
    remainders: encodeScalars(remainders),
  };
}
