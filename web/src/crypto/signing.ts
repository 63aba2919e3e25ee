/** Ed25519 signatures. */

import { ed25519 } from "@noble/curves/ed25519.js";
import { VerificationError } from "../errors.ts";
import { importKeyPair, type KeyPair } from "./key-pair.ts";

// Both are indexed by the array's identity, so an imported key is released with its bytes.
const signingKeys = new WeakMap<Uint8Array, Promise<KeyPair>>();
const verifyingKeys = new WeakMap<Uint8Array, Promise<CryptoKey | null>>();

/** Returns the key pair of `seed`, which must never be modified. */
export function getSigningKey(seed: Uint8Array): Promise<KeyPair> {
  const key = signingKeys.get(seed) ?? importKeyPair("Ed25519", seed);
  signingKeys.set(seed, key);
  return key;
}

/** Returns null if WebCrypto cannot import `publicKey`, which must never be modified. */
export function getVerifyingKey(publicKey: Uint8Array): Promise<CryptoKey | null> {
  const key =
    verifyingKeys.get(publicKey) ??
    crypto.subtle
      .importKey("raw", publicKey.slice(), "Ed25519", false, ["verify"])
      .catch(() => null);
  verifyingKeys.set(publicKey, key);
  return key;
}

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
  const key = await getVerifyingKey(publicKey);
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
