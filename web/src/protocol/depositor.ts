/**
 * The rules of a device's deposit: a port of `ruvera.protocol.depositor`.
 *
 * A cast has at most one deposit. It is persisted before it is sent. Only its kind can change, from
 * fallback to exclusive, since a recovery may drop the reserve.
 * The proof is not persisted, since a recovery may drop its entry while the device is away. It is
 * withdrawn when a gateway lacks the deposit, since the ledger can also delete one.
 */

import { equalBytes } from "../bytes.ts";
import type { ProvenDeposit } from "../election/deposit-proof.ts";
import type { Manifest } from "../election/manifest.ts";
import { computeDepositDigest } from "./deposit.ts";
import type { Attempt, DeviceState } from "./device-state.ts";
import { computeCommitmentDigest } from "./digests.ts";
import type { Deposit, DepositRequest, ServerFrame } from "./frames.ts";
import { verifyReserveProof } from "./reserve-proof.ts";

/**
 * The ledger holds the voter's deposit `digest`, so the member may leave. It is no receipt.
 *
 * `isSoleBallot` is false if an earlier ballot with this code may count instead of this cast's.
 */
export interface DepositProof {
  digest: Uint8Array;
  isSoleBallot: boolean;
}

/** Returns whether the device may take a new seat. A ballot has at most one peer sum. */
export function canDeal(state: DeviceState): boolean {
  return !state.is_exclusive && state.exposure_count === 0;
}

/** Returns what a Hello states. */
export function getDepositKind(state: DeviceState): "exclusive" | "fallback" | null {
  return state.is_exclusive ? "exclusive" : state.deposit && "fallback";
}

/** With so few members no peer cluster forms, so a device ignores a request for a fallback. */
const SMALL_ROLL_SIZE = 21;

/** Returns whether a first deposit of `attempt` is exclusive, or throws VerificationError. */
export async function isExclusiveDue(
  manifest: Manifest,
  state: DeviceState,
  attempt: Attempt,
  { isExclusive, reserveProof }: DepositRequest,
): Promise<boolean> {
  if (attempt.seat || attempt.join.header.exposureCount > 0) return false;
  const isSmallRoll = manifest.rollSize <= SMALL_ROLL_SIZE;
  if (isExclusive || state.is_exclusive || isSmallRoll || reserveProof.length === 0) return true;
  await verifyReserveProof(manifest, reserveProof);
  return false;
}

/** Returns whether `deposit` is a fallback of `attempt`, which could still deal. */
export function canUpgrade(state: DeviceState, attempt: Attempt, deposit: Deposit): boolean {
  const { signingKey } = deposit.public.join.header;
  return canDeal(state) && !attempt.seat && equalBytes(signingKey, attempt.join.header.signingKey);
}

/** Returns whether `digest` is that of this cast's deposit. */
export function isOwnDeposit(
  { deposit, manifest_digest }: DeviceState,
  digest: Uint8Array,
): boolean {
  return (
    deposit !== null && equalBytes(digest, computeDepositDigest(manifest_digest, deposit.public))
  );
}

/** The caller has established that the ledger recently held `proven`. */
export function createDepositProof(state: DeviceState, proven: ProvenDeposit): DepositProof {
  const { digest } = proven;
  return { digest, isSoleBallot: isOwnDeposit(state, digest) && !hasOtherBallot(state, proven) };
}

/**
 * Returns whether a gateway that has the voter's deposit would not have sent `frame`.
 *
 * `isProofDue` holds from each Hello until its gateway proves a deposit.
 */
export function isDepositDenial(frame: ServerFrame, isProofDue: boolean): boolean {
  if (frame.tag === "welcome") return !frame.depositEntry && !frame.receipt;
  if (frame.tag === "waiting") return isProofDue && ["lobby", "cluster"].includes(frame.reason);
  return frame.tag === "deposit_request" || frame.tag === "refused";
}

/** Returns whether an earlier deposit, or a seat that is not this cast's, may be counted. */
function hasOtherBallot(state: DeviceState, { clusterId }: ProvenDeposit): boolean {
  const { attempt } = state;
  if (state.deposit_count > 1) return true;
  if (!attempt?.seat) return clusterId !== null;
  const digest = computeCommitmentDigest(attempt.join.ballot);
  const isEarlierSeat = !state.cast_digests.some((item) => equalBytes(item, digest));
  return (
    isEarlierSeat || (clusterId !== null && !equalBytes(clusterId, attempt.seat.cluster.clusterId))
  );
}
