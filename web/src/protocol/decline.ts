/** A device's answer to a second roster of its join: a port of `ruvera.protocol.decline`. */

import { equalBytes } from "../bytes.ts";
import { getSigningKey, signMessage } from "../crypto/signing.ts";
import { computeClusterId, computeDissolveDigest, type RosterKeys } from "../election/cluster.ts";
import { VerificationError } from "../errors.ts";
import type { Attempt } from "./device-state.ts";
import type { DeviceFrame } from "./frames.ts";

/** Promises never to release in the cluster of `keys`. An attempt's seat never changes. */
export async function declineRoster(
  manifestDigest: Uint8Array,
  { join, seat, signingSeed }: Attempt,
  keys: RosterKeys,
): Promise<DeviceFrame> {
  const clusterId = computeClusterId(manifestDigest, keys);
  if (!seat || equalBytes(seat.cluster.clusterId, clusterId)) {
    throw new VerificationError("the device cannot decline a roster without a seat in another");
  }
  const position = keys.signingKeys.findIndex((key) => equalBytes(key, join.header.signingKey)) + 1;
  if (!position) throw new VerificationError("the roster does not contain this device's join");
  const signingKey = await getSigningKey(signingSeed);
  const signature = await signMessage(signingKey, computeDissolveDigest(clusterId));
  return { tag: "dissolve", clusterId, keys, signature: { position, signature } };
}
