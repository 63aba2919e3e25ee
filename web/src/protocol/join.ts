/** Creation of a join. */

import { zipArrays } from "../arrays.ts";
import { randomBytes } from "../bytes.ts";
import { commitOpenings, generateOpening, type Opening } from "../crypto/elgamal.ts";
import { encodePoints, encodeScalars, generateScalar } from "../crypto/group.ts";
import { importKeyPair } from "../crypto/key-pair.ts";
import { proveBallot, sealWithProof } from "../crypto/proofs.ts";
import { signMessage } from "../crypto/signing.ts";
import type { Credential } from "../election/credentials.ts";
import type { ElectionContext } from "./context.ts";
import type { Attempt, DeviceState } from "./device-state.ts";
import { computeBallotContext, computeBallotDigest, computeJoinId } from "./digests.ts";
import type { SealedBallot } from "./frames.ts";

/** Returns the next attempt after `state`: fresh keys, and a fresh ballot for `choice`. */
export async function createAttempt(
  election: ElectionContext,
  credential: Credential,
  state: DeviceState,
  choice: number,
): Promise<Attempt> {
  const { digest } = election.manifest;
  const signingSeed = randomBytes(32);
  const exchangeSeed = randomBytes(32);
  const signingKey = (await importKeyPair("Ed25519", signingSeed)).publicKey;
  const exchangeKey = (await importKeyPair("X25519", exchangeSeed)).publicKey;
  const proofContext = computeBallotContext(digest, credential.voterIndex, signingKey);
  const { ballot, remainders } = sealBallot(election, proofContext, choice);
  const header = {
    voterIndex: credential.voterIndex,
    attempt: state.attempt_count,
    signingKey,
    exchangeKey,
    isExposed: state.is_exposed,
    ballotDigest: computeBallotDigest(ballot),
  };
  const signature = await signMessage(credential.signingKey, computeJoinId(digest, header));
  const join = { header: { ...header, signature }, ballot };
  return { join, signingSeed, exchangeSeed, remainders, seat: null };
}

/** Returns the sealed ballot and the encoded remainders to share with the cluster. */
function sealBallot(
  { manifest, electionKey }: ElectionContext,
  proofContext: Uint8Array,
  choice: number,
): { ballot: SealedBallot; remainders: Uint8Array } {
  const openings = Array.from({ length: manifest.slotCount }, (_, slot): Opening => [
    BigInt(choice === slot + 1),
    generateScalar(),
  ]);
  const masks = openings.map(generateOpening);
  const commitments = encodePoints(commitOpenings(electionKey, openings));
  const validityProof = proveBallot(electionKey, proofContext, commitments, openings);
  const { ciphertexts, proof } = sealWithProof(electionKey, proofContext, masks);
  const remainders = zipArrays(openings.flat(), masks.flat()).map(
    ([secret, mask]) => secret - mask,
  );
  return {
    ballot: { commitments, validityProof, sealedShare: ciphertexts, sealedShareProof: proof },
    remainders: encodeScalars(remainders),
  };
}
