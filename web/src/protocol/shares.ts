/** A member's side of the share exchange: dealing, decrypting and checking shares. */

import { getItem, zipArrays } from "../arrays.ts";
import { concatBytes, splitBytes } from "../bytes.ts";
import { decryptOnce, deriveSecret, encryptOnce, TAG_SIZE } from "../crypto/channel.ts";
import type { Opening } from "../crypto/commitments.ts";
import {
  decodePoints,
  decodeScalars,
  encodeScalars,
  Scalar,
  SCALAR_SIZE,
} from "../crypto/group.ts";
import { importKeyPair } from "../crypto/key-pair.ts";
import {
  addOpenings,
  computeLagrangeWeight,
  computeShares,
  evaluateCommitments,
  scaleOpening,
} from "../crypto/sharing.ts";
import { VerificationError } from "../errors.ts";
import type { Coefficient, ElectionContext } from "./context.ts";
import type { Seat } from "./device-state.ts";
import type { Proposal, Roster } from "./frames.ts";
import { deriveShareKey } from "./pair-keys.ts";
import { getClusterSize } from "./roster.ts";

/** A dealer's share cannot be decrypted or decoded. */
export class InvalidShareError extends VerificationError {}

/** Returns the secret shared with each member of `roster`, the caller included. */
export async function derivePairSecrets(
  exchangeSeed: Uint8Array,
  roster: Roster,
): Promise<Uint8Array[]> {
  const exchangeKey = await importKeyPair("X25519", exchangeSeed);
  return Promise.all(
    roster.members.map(({ header }) => deriveSecret(exchangeKey, header.exchangeKey)),
  );
}

/** The share arithmetic of the member at `seat.position`. */
export class ShareExchange {
  readonly #size: number;
  readonly #threshold: number;

  constructor(
    private readonly election: ElectionContext,
    private readonly seat: Pick<Seat, "cluster" | "position" | "pairKeys">,
  ) {
    this.#size = getClusterSize(seat.cluster);
    this.#threshold = seat.cluster.threshold;
  }

  /** Returns coefficient commitments, and encrypted additive shares that sum to `remainder`. */
  async dealShares(
    remainder: Coefficient,
    pairSecrets: readonly Uint8Array[],
  ): Promise<{ commitments: Uint8Array; shares: Uint8Array }> {
    const polynomial = [remainder, ...this.election.takeRandomCoefficients(this.#threshold - 1)];
    const openings = polynomial.map((item) => item.opening);
    const { cluster, position } = this.seat;
    const shares = zipArrays(pairSecrets, computeShares(openings, this.#size)).map(
      ([secret, share], index) =>
        encryptOnce(
          deriveShareKey(secret, cluster.clusterId, position, index + 1),
          encodeScalars(share),
        ),
    );
    return {
      commitments: concatBytes(...polynomial.map((item) => item.commitment)),
      shares: concatBytes(...(await Promise.all(shares))),
    };
  }

  /** Returns the share from each dealer of `proposal`, or throws InvalidShareError. */
  async decryptShares({ positions, shares }: Proposal): Promise<Opening[]> {
    const { openingSize } = this.election;
    const shareSize = SCALAR_SIZE * openingSize + TAG_SIZE;
    const ciphertexts = splitBytes(shares, positions.length, shareSize, "shares");
    const results = await Promise.allSettled(
      zipArrays(positions, ciphertexts).map(async ([sender, ciphertext]) => {
        const key = getItem(this.seat.pairKeys, sender - 1).incomingShareKey;
        return decodeScalars(await decryptOnce(key, ciphertext), openingSize);
      }),
    );
    return zipArrays(positions, results).map(([sender, result]) => {
      if (result.status === "rejected") {
        throw new InvalidShareError(`the share from position ${sender} is invalid`);
      }
      return result.value;
    });
  }

  /** Returns the sum of `shares` divided by this member's Lagrange weight. */
  sumShares(shares: readonly Opening[]): Opening {
    const inverse = Scalar.inv(computeLagrangeWeight(this.seat.position, this.#size));
    return scaleOpening(shares.reduce(addOpenings), inverse);
  }

  /** Returns whether `partialSum` opens the committed polynomial at this position. */
  matchesCommitments(partialSum: Opening, commitments: Uint8Array): boolean {
    const points = decodePoints(commitments, this.#threshold);
    const commitment = this.election.commitmentKey.commitVector(partialSum);
    return commitment.equals(evaluateCommitments(points, this.seat.position));
  }
}
