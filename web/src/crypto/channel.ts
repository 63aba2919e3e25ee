/** End-to-end encryption between two devices: X25519 and AES-256-GCM. */

import { x25519 } from "@noble/curves/ed25519.js";
import { VerificationError } from "../errors.ts";
import type { KeyPair } from "./key-pair.ts";

export const TAG_SIZE = 16;
const CIPHER = { name: "AES-GCM", iv: new Uint8Array(12) };

/** Returns the raw shared secret, which the caller must hash into a key. */
export async function deriveSecret(key: KeyPair, peerPublicKey: Uint8Array): Promise<Uint8Array> {
  try {
    if (key.privateKey instanceof Uint8Array) {
      return x25519.getSharedSecret(key.privateKey, peerPublicKey);
    }
    const peer = await crypto.subtle.importKey("raw", peerPublicKey.slice(), "X25519", true, []);
    const parameters = { name: "X25519", public: peer };
    return new Uint8Array(await crypto.subtle.deriveBits(parameters, key.privateKey, 256));
  } catch (error) {
    throw new VerificationError("X25519 public key is malformed or has small order", {
      cause: error,
    });
  }
}

/** Returns the ciphertext and tag. The nonce is fixed: never use `key` for another plaintext. */
export async function encryptOnce(key: Uint8Array, plaintext: Uint8Array): Promise<Uint8Array> {
  const cipherKey = await crypto.subtle.importKey("raw", key.slice(), CIPHER, false, ["encrypt"]);
  return new Uint8Array(await crypto.subtle.encrypt(CIPHER, cipherKey, plaintext.slice()));
}

/** Returns the plaintext of `encryptOnce`, or throws VerificationError. */
export async function decryptOnce(key: Uint8Array, ciphertext: Uint8Array): Promise<Uint8Array> {
  const cipherKey = await crypto.subtle.importKey("raw", key.slice(), CIPHER, false, ["decrypt"]);
  try {
    return new Uint8Array(await crypto.subtle.decrypt(CIPHER, cipherKey, ciphertext.slice()));
  } catch (error) {
    throw new VerificationError("ciphertext failed authentication", { cause: error });
  }
}
