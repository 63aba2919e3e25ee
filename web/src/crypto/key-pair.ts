/** Ed25519 and X25519 keys. WebCrypto is faster, and noble serves the browsers that lack them. */

import { ed25519, x25519 } from "@noble/curves/ed25519.js";
import { base64urlnopad, hex } from "@scure/base";
import { concatBytes } from "../bytes.ts";

export interface KeyPair {
  /** The seed itself if WebCrypto cannot import it. */
  privateKey: CryptoKey | Uint8Array;
  publicKey: Uint8Array;
}

// WebCrypto imports a private key only in a container. These are the PKCS #8 headers of RFC 8410.
const ALGORITHMS = {
  Ed25519: { header: "302e020100300506032b657004220420", usage: "sign", curve: ed25519 },
  X25519: { header: "302e020100300506032b656e04220420", usage: "deriveBits", curve: x25519 },
} as const;

/** Returns the key pair whose private key is the 32-byte `seed`. */
export async function importKeyPair(
  algorithm: keyof typeof ALGORITHMS,
  seed: Uint8Array,
): Promise<KeyPair> {
  const { header, usage, curve } = ALGORITHMS[algorithm];
  try {
    const container = concatBytes(hex.decode(header), seed);
    const privateKey = await crypto.subtle.importKey("pkcs8", container, algorithm, true, [usage]);
    const { x } = await crypto.subtle.exportKey("jwk", privateKey);
    if (x) return { privateKey, publicKey: base64urlnopad.decode(x) };
  } catch {
    // The browser lacks `algorithm`, or is WebKitGTK, which rejects a seed with a leading zero.
  }
  return { privateKey: seed.slice(), publicKey: curve.getPublicKey(seed) };
}
