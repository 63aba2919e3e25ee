/** The proof that ten exclusive deposits exist: a port of `ruvera.protocol.reserve_proof`. */

import { hashFields } from "../crypto/hashing.ts";
import { verifyServerSignatures } from "../election/checkpoint.ts";
import type { Manifest } from "../election/manifest.ts";

/** Requires that the packed signatures `proof` include one of an honest server. */
export async function verifyReserveProof(manifest: Manifest, proof: Uint8Array): Promise<void> {
  const digest = hashFields("reserve", manifest.digest);
  await verifyServerSignatures(manifest, proof, digest, manifest.faultLimit + 1);
}
