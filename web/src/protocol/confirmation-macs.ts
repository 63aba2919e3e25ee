/** Pairwise MACs on a confirmed set: a port of `ruvera.protocol.confirmation_macs`. */

import { concatBytes, equalBytes } from "../bytes.ts";
import { hashFields } from "../crypto/hashing.ts";
import type { Seat } from "./device-state.ts";
import { computeSetDigest } from "./digests.ts";
import type { Certificate } from "./frames.ts";

const MAC_SIZE = 16;

/** Returns the MAC of the set `positions` from the member of `seat` to each position. */
export function computeMacs(seat: Seat, positions: readonly number[]): Uint8Array {
  const digest = computeSetDigest(seat.cluster.clusterId, positions);
  return concatBytes(
    ...seat.pairKeys.map(({ macKey }, index) =>
      computeMac(macKey, digest, seat.position, index + 1),
    ),
  );
}

/** Returns the positions of the signers whose MAC for the member of `seat` is valid. */
export function authenticateSigners(
  seat: Seat,
  { positions, signatures, macs }: Certificate,
): number[] {
  const digest = computeSetDigest(seat.cluster.clusterId, positions);
  const senders = signatures.map((signature) => signature.position);
  return senders.filter((sender, index) => {
    const macKey = seat.pairKeys[sender - 1]?.macKey;
    const mac = macs.subarray(index * MAC_SIZE, (index + 1) * MAC_SIZE);
    return macKey && equalBytes(mac, computeMac(macKey, digest, sender, seat.position));
  });
}

function computeMac(
  macKey: Uint8Array,
  setDigest: Uint8Array,
  sender: number,
  receiver: number,
): Uint8Array {
  return hashFields("confirm-mac", macKey, setDigest, sender, receiver).subarray(0, MAC_SIZE);
}
