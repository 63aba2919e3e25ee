/** The proof that a reserve exists for certain joins: a port of `ruvera.protocol.reserve_proof`. */

import { concatBytes, equalBytes, splitBytes } from "../bytes.ts";
import { hashFields } from "../crypto/hashing.ts";
import { verifyServerSignatures } from "../election/checkpoint.ts";
import type { Manifest } from "../election/manifest.ts";
import { VerificationError } from "../errors.ts";
import type { JoinHeader } from "./frames.ts";

const INDEX_SIZE = 4;
const JOIN_KEY_SIZE = INDEX_SIZE + 32;

/** Returns the voter index and the signing key of each of `headers`. */
export function packJoinKeys(headers: readonly JoinHeader[]): Uint8Array {
  return concatBytes(
    ...headers.flatMap(({ voterIndex, signingKey }) => {
      const index = new Uint8Array(INDEX_SIZE);
      new DataView(index.buffer).setUint32(0, voterIndex);
      return [index, signingKey];
    }),
  );
}

/** Requires that the packed signatures `proof` include one of an honest server. */
export async function verifyReserveProof(
  manifest: Manifest,
  joinKeys: Uint8Array,
  proof: Uint8Array,
  claim: "reserve" | "overload" = "reserve",
): Promise<void> {
  const digest = hashFields(claim, manifest.digest, joinKeys);
  await verifyServerSignatures(manifest, proof, digest, manifest.faultLimit + 1);
}

/** Requires that `proof` shows an overload after the join of `header` was made. */
export async function verifyOverloadProof(
  manifest: Manifest,
  header: JoinHeader,
  joinKeys: Uint8Array,
  proof: Uint8Array,
): Promise<void> {
  const count = Math.floor(joinKeys.length / JOIN_KEY_SIZE);
  const ownKey = packJoinKeys([header]);
  if (!splitBytes(joinKeys, count, JOIN_KEY_SIZE, "join keys").some((x) => equalBytes(x, ownKey))) {
    throw new VerificationError("the overload is not proven for this device's join");
  }
  await verifyReserveProof(manifest, joinKeys, proof, "overload");
}
