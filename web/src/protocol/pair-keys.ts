/** The keys of each pair of clustermates: a port of `ruvera.protocol.pair_keys`. */

import type * as z from "zod/mini";
import { hashFields } from "../crypto/hashing.ts";
import { Bytes32, defineRecord } from "../serialization.ts";

/** What a member stores for one clustermate. Neither key decrypts the member's own deal. */
export const PairKeys = defineRecord({ incomingShareKey: Bytes32, macKey: Bytes32 });

/** Returns the key of the one share from the position `sender` to the position `receiver`. */
export function deriveShareKey(
  pairSecret: Uint8Array,
  clusterId: Uint8Array,
  sender: number,
  receiver: number,
): Uint8Array {
  return hashFields("share-key", pairSecret, clusterId, sender, receiver);
}

/** Returns the keys that the member at `ownPosition` needs after its deal. */
export function derivePairKeys(
  pairSecrets: readonly Uint8Array[],
  clusterId: Uint8Array,
  ownPosition: number,
): z.output<typeof PairKeys>[] {
  return pairSecrets.map((secret, index) => ({
    incomingShareKey: deriveShareKey(secret, clusterId, index + 1, ownPosition),
    macKey: hashFields("mac-key", secret),
  }));
}
