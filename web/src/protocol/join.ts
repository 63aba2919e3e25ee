/** Creation of a join. */

import { concatBytes, randomBytes } from "../bytes.ts";
import { PreparedBallot } from "../crypto/ballot.ts";
import type { Opening } from "../crypto/commitments.ts";
import { decodeScalars, encodeScalars } from "../crypto/group.ts";
import { importKeyPair } from "../crypto/key-pair.ts";
import { getSigningKey, signMessage } from "../crypto/signing.ts";
import type { Credential } from "../election/credentials.ts";
import type { Manifest } from "../election/manifest.ts";
import type { ElectionContext } from "./context.ts";
import { type Attempt, decryptSecrets, type DeviceState, encryptSecrets } from "./device-state.ts";
import { computeBallotContext, computeBallotDigest, computeJoinId } from "./digests.ts";

export const SEED_SIZE = 32;

/** The parts of one join that do not depend on the choice. Use it for one join only. */
export type PreparedJoin = Awaited<ReturnType<typeof prepareJoin>>;

/** Returns fresh keys and a fresh sealed pad for one join of `voterIndex`. */
export async function prepareJoin(election: ElectionContext, voterIndex: number) {
  const { manifest, commitmentKey, constraints } = election;
  const startMs = performance.now();
  const signingSeed = randomBytes(32);
  const exchangeSeed = randomBytes(32);
  const signingKey = (await getSigningKey(signingSeed)).publicKey;
  const exchangeKey = (await importKeyPair("X25519", exchangeSeed)).publicKey;
  const proofContext = computeBallotContext(manifest.digest, voterIndex, signingKey);
  const preparedBallot = new PreparedBallot(commitmentKey, constraints, proofContext);
  const keys = { signingSeed, exchangeSeed, signingKey, exchangeKey };
  return { ...keys, preparedBallot, durationMs: performance.now() - startMs };
}

/** Returns a new attempt with a fresh ballot of `slotValues`. A current seat is an exposure. */
export async function createAttempt(
  { digest }: Manifest,
  credential: Credential,
  state: DeviceState,
  { signingSeed, exchangeSeed, signingKey, exchangeKey, preparedBallot }: PreparedJoin,
  slotValues: readonly number[],
): Promise<Attempt> {
  const { ballot, remainder } = preparedBallot.sealBallot(slotValues);
  const header = {
    voterIndex: credential.voterIndex,
    attempt: state.attempt_count,
    signingKey,
    exchangeKey,
    exposureCount: state.exposure_count + Number(state.attempt !== null),
    ballotDigest: computeBallotDigest(ballot),
  };
  const signature = await signMessage(credential.signingKey, computeJoinId(digest, header));
  const join = { header: { ...header, signature }, ballot };
  const secrets = concatBytes(exchangeSeed, encodeScalars(remainder));
  const encryptedSecrets = await encryptSecrets(credential, secrets);
  return { join, signingSeed, encryptedSecrets, seat: null };
}

/** Returns the opening of P - M from the plaintext `secrets` of an undealt attempt. */
export function decodeRemainder(election: ElectionContext, secrets: Uint8Array): Opening {
  return decodeScalars(secrets.subarray(SEED_SIZE), election.openingSize);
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
