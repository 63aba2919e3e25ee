/** Ed25519 signatures by WebCrypto. */

import { VerificationError } from "../errors.ts";
import type { KeyPair } from "./key-pair.ts";

export async function signMessage(key: KeyPair, message: Uint8Array): Promise<Uint8Array> {
  return new Uint8Array(await crypto.subtle.sign("Ed25519", key.privateKey, message.slice()));
}

/** Throws VerificationError unless `signature` is the signature of `message` by `publicKey`. */
export async function verifySignature(
  publicKey: Uint8Array,
  message: Uint8Array,
  signature: Uint8Array,
): Promise<void> {
  let key: CryptoKey;
  try {
    key = await crypto.subtle.importKey("raw", publicKey.slice(), "Ed25519", false, ["verify"]);
  } catch (error) {
    throw new VerificationError("Ed25519 public key is malformed", { cause: error });
  }
  if (!(await crypto.subtle.verify("Ed25519", key, signature.slice(), message.slice()))) {
    throw new VerificationError("signature is invalid");
  }
}
