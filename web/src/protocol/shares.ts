/** A member's side of the share exchange: dealing, decrypting and checking shares. */

import { bytesToNumberBE } from "@noble/curves/utils.js";
import { getItem, zipArrays } from "../arrays.ts";
import { concatBytes, splitBytes } from "../bytes.ts";
import { decryptOnce, deriveSecret, encryptOnce, TAG_SIZE } from "../crypto/channel.ts";
import {
  addOpenings,
  commitOpenings,
  decodeOpenings,
  encodeOpenings,
  type Opening,
} from "../crypto/elgamal.ts";
import { decodePoints, Scalar, SCALAR_SIZE } from "../crypto/group.ts";
import { importKeyPair } from "../crypto/key-pair.ts";
import {
  computeLagrangeWeight,
  evaluateCommitments,
  evaluatePolynomial,
  scaleOpening,
} from "../crypto/sharing.ts";
import { VerificationError } from "../errors.ts";
import type { ElectionContext } from "./context.ts";
import type { Seat } from "./device-state.ts";
import type { Proposal, Roster } from "./frames.ts";
import { deriveShareKey } from "./pair-keys.ts";
import { getClusterSize } from "./roster.ts";

/** One opening for each slot. */
type Share = Opening[];

/** The share from the dealer at `position` cannot be decrypted or decoded. */
export class InvalidShareError extends VerificationError {
  constructor(readonly position: number) {
    super(`the share from position ${position} is invalid`);
  }
}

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

  /** Returns coefficient commitments, and encrypted additive shares that sum to `remainders`. */
  async dealShares(
    remainders: Share,
    pairSecrets: readonly Uint8Array[],
  ): Promise<{ commitments: Uint8Array; shares: Uint8Array }> {
    const polynomials = this.election
      .commitCoefficients(remainders)
      .map((constant) => [constant, ...this.election.takeRandomCoefficients(this.#threshold - 1)]);
    const openings = polynomials.map((coefficients) => coefficients.map((item) => item.opening));
    const shares = pairSecrets.map((secret, index) => {
      const receiver = index + 1;
      const weight = computeLagrangeWeight(receiver, this.#size);
      const share = openings.map((coefficients) =>
        scaleOpening(evaluatePolynomial(coefficients, receiver), weight),
      );
      return encryptOnce(
        deriveShareKey(secret, this.seat.cluster.clusterId, this.seat.position, receiver),
        encodeOpenings(share),
      );
    });
    return {
      commitments: concatBytes(...polynomials.flat().map((item) => item.commitment)),
      shares: concatBytes(...(await Promise.all(shares))),
    };
  }

  /** Returns the share from each dealer of `proposal`, or throws InvalidShareError. */
  async decryptShares({ positions, shares }: Proposal): Promise<Share[]> {
    const { slotCount } = this.election.manifest;
    const shareSize = 2 * SCALAR_SIZE * slotCount + TAG_SIZE;
    const ciphertexts = splitBytes(shares, positions.length, shareSize, "shares");
    const results = await Promise.allSettled(
      zipArrays(positions, ciphertexts).map(async ([sender, ciphertext]) => {
        const key = getItem(this.seat.pairKeys, sender - 1).incomingShareKey;
        return decodeOpenings(await decryptOnce(key, ciphertext), slotCount);
      }),
    );
    return zipArrays(positions, results).map(([sender, result]) => {
      if (result.status === "rejected") throw new InvalidShareError(sender);
      return result.value;
    });
  }

  /** Returns the sum of `shares` divided by this member's Lagrange weight. */
  sumShares(shares: readonly Share[]): Share {
    const inverse = Scalar.inv(computeLagrangeWeight(this.seat.position, this.#size));
    const total = shares.reduce((sum, share) =>
      zipArrays(sum, share).map(([left, right]) => addOpenings(left, right)),
    );
    return total.map((opening) => scaleOpening(opening, inverse));
  }

  /** Returns whether the slots of `partialSum`, combined as in `proposal`, match it. */
  matchesProposal(partialSum: Share, proposal: Proposal): boolean {
    const challenge = bytesToNumberBE(proposal.challenge);
    const opening = partialSum.reduceRight((sum, slot) =>
      addOpenings(scaleOpening(sum, challenge), slot),
    );
    return this.matchesCommitments([opening], proposal.commitments);
  }

  /** Returns whether `partialSum` opens the committed polynomials at this position. */
  matchesCommitments(partialSum: Share, commitments: Uint8Array): boolean {
    const threshold = this.#threshold;
    const points = decodePoints(commitments, threshold * partialSum.length);
    return commitOpenings(this.election.electionKey, partialSum).every((commitment, slot) => {
      const coefficients = points.slice(slot * threshold, (slot + 1) * threshold);
      return commitment.equals(evaluateCommitments(coefficients, this.seat.position));
    });
  }
}
