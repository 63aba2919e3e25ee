/** Ed25519 signatures. */

import { ed25519 } from "@noble/curves/ed25519.js";
import { VerificationError } from "../errors.ts";
import type { KeyPair } from "./key-pair.ts";

export async function signMessage(
  { privateKey }: KeyPair,
  message: Uint8Array,
): Promise<Uint8Array> {
  if (privateKey instanceof Uint8Array) return ed25519.sign(message, privateKey);
  return new Uint8Array(await crypto.subtle.sign("Ed25519", privateKey, message.slice()));
}

/** Throws VerificationError unless `signature` is the signature of `message` by `publicKey`. */
export async function verifySignature(
  publicKey: Uint8Array,
  message: Uint8Array,
  signature: Uint8Array,
): Promise<void> {
  const key = await crypto.subtle
    .importKey("raw", publicKey.slice(), "Ed25519", false, ["verify"])
    .catch(() => null);
  let isValid: boolean;
  try {
    isValid = key
      ? await crypto.subtle.verify("Ed25519", key, signature.slice(), message.slice())
      : ed25519.verify(signature, message, publicKey, { zip215: false });
  } catch (error) {
    throw new VerificationError("Ed25519 public key or signature is malformed", { cause: error });
  }
  if (!isValid) throw new VerificationError("signature is invalid");
}
