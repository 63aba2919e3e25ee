/** Creation of a deposit, as in `ruvera.protocol.deposit`. */

import { zipArrays } from "../arrays.ts";
import { concatBytes } from "../bytes.ts";
import { encryptOnce } from "../crypto/channel.ts";
import type { Opening } from "../crypto/commitments.ts";
import { decodePoint, encodePoint, encodeScalars, generateScalar } from "../crypto/group.ts";
import { hashFields } from "../crypto/hashing.ts";
import { multiplyBase, proveKnowledge } from "../crypto/schnorr.ts";
import { computeShares } from "../crypto/sharing.ts";
import { getSigningKey, signMessage } from "../crypto/signing.ts";
import type { ElectionContext } from "./context.ts";
import type { Attempt } from "./device-state.ts";
import { computeJoinId } from "./digests.ts";
import type { Deposit } from "./frames.ts";

/** Returns the digest that the join's key signs, and by which the ledger names the deposit. */
export function computeDepositDigest(
  manifestDigest: Uint8Array,
  publicPart: Omit<Deposit["public"], "signature">,
): Uint8Array {
  const digest = hashFields(
    "deposit",
    manifestDigest,
    computeJoinId(manifestDigest, publicPart.join.header),
    publicPart.join.header.signature,
    publicPart.commitments,
    publicPart.ephemeralKey,
    publicPart.ephemeralProof,
    publicPart.shareDigests,
  );
  return publicPart.isExclusive ? digest : hashFields("fallback-deposit", digest);
}

/** Returns `fallback` as an exclusive deposit. `signingSeed` is that of its join. */
export async function upgradeDeposit(
  manifestDigest: Uint8Array,
  fallback: Deposit,
  signingSeed: Uint8Array,
): Promise<Deposit> {
  const fields = { ...fallback.public, isExclusive: true };
  const signingKey = await getSigningKey(signingSeed);
  const signature = await signMessage(signingKey, computeDepositDigest(manifestDigest, fields));
  return { ...fallback, public: { ...fields, signature } };
}

/**
 * The parts of one deposit that depend on no join: its polynomial and its ephemeral key.
 *
 * Two deposits with one polynomial reveal the difference of their remainders to each trustee, so
 * the secrets cannot be read, and serve one deposit.
 */
export class PreparedDeposit {
  #secrets: ReturnType<typeof prepareSecrets> | null;

  constructor(private readonly election: ElectionContext) {
    this.#secrets = prepareSecrets(election);
  }

  /** Shares `remainder`, the opening of P - M of the ballot in `join`, among the trustees. */
  async createDeposit(
    { join, signingSeed }: Pick<Attempt, "join" | "signingSeed">,
    remainder: Opening,
    isExclusive: boolean,
  ): Promise<Deposit> {
    const secrets = this.#secrets;
    if (!secrets) throw new Error("createDeposit was already called for this PreparedDeposit");
    this.#secrets = null;
    const { coefficients, secret, ephemeralKey, sharedPoints } = secrets;
    const { digest } = this.election.manifest;
    const joinId = computeJoinId(digest, join.header);
    const polynomial = [remainder, ...coefficients.map((item) => item.opening)];
    const shares = await Promise.all(
      zipArrays(sharedPoints, computeShares(polynomial, sharedPoints.length)).map(
        ([point, share], index) =>
          encryptOnce(hashFields("deposit-share", joinId, index + 1, point), encodeScalars(share)),
      ),
    );
    const fields = {
      join,
      isExclusive,
      commitments: concatBytes(...coefficients.map((item) => item.commitment)),
      ephemeralKey: encodePoint(ephemeralKey),
      ephemeralProof: proveKnowledge(hashFields("deposit-key", joinId), ephemeralKey, secret),
      shareDigests: concatBytes(...shares.map((item) => hashFields("deposit-share-digest", item))),
    };
    const signingKey = await getSigningKey(signingSeed);
    const signature = await signMessage(signingKey, computeDepositDigest(digest, fields));
    return { tag: "deposit", public: { ...fields, signature }, shares: concatBytes(...shares) };
  }
}

function prepareSecrets(election: ElectionContext) {
  const { trustees, releaseThreshold } = election.manifest;
  const coefficients = election.takeRandomCoefficients(releaseThreshold - 1);
  const secret = generateScalar(); // e
  return {
    coefficients,
    secret,
    ephemeralKey: multiplyBase(secret), // E
    sharedPoints: trustees.map((item) =>
      encodePoint(decodePoint(item.exchangeKey).multiply(secret)),
    ),
  };
}
