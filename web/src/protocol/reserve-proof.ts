/** The proof that a reserve exists for certain joins: a port of `ruvera.protocol.reserve_proof`. */

import { concatBytes } from "../bytes.ts";
import { hashFields } from "../crypto/hashing.ts";
import { verifyServerSignatures } from "../election/checkpoint.ts";
import type { Manifest } from "../election/manifest.ts";
import type { JoinHeader } from "./frames.ts";

const INDEX_SIZE = 4;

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
): Promise<void> {
  const digest = hashFields("reserve", manifest.digest, joinKeys);
  await verifyServerSignatures(manifest, proof, digest, manifest.faultLimit + 1);
}
