import { hex } from "@scure/base";
import { expect, test, vi } from "vitest";
import { deriveSecret } from "../../src/crypto/channel.ts";
import { importKeyPair } from "../../src/crypto/key-pair.ts";
import { signMessage, verifySignature } from "../../src/crypto/signing.ts";
import { VerificationError } from "../../src/errors.ts";

const ZEROS = new Uint8Array(32);

async function runOperations() {
  const signingKey = await importKeyPair("Ed25519", ZEROS);
  const signature = await signMessage(signingKey, ZEROS);
  await verifySignature(signingKey.publicKey, ZEROS, signature);
  const exchangeKey = await importKeyPair("X25519", ZEROS);
  const peerKey = await importKeyPair("X25519", new Uint8Array(32).fill(9));
  const secret = await deriveSecret(exchangeKey, peerKey.publicKey);
  expect(await deriveSecret(peerKey, exchangeKey.publicKey)).toEqual(secret);
  for (const runInvalidOperation of [
    () => verifySignature(signingKey.publicKey, secret, signature),
    () => verifySignature(signingKey.publicKey, ZEROS, signature.subarray(1)),
    () => verifySignature(signingKey.publicKey.subarray(1), ZEROS, signature),
    () => deriveSecret(exchangeKey, ZEROS),
  ]) {
    await expect(runInvalidOperation()).rejects.toThrow(VerificationError);
  }
  return { publicKey: hex.encode(signingKey.publicKey), signature, secret };
}

test("noble gives WebCrypto's results and refusals when WebCrypto cannot import a key", async () => {
  const expected = await runOperations();
  expect(expected.publicKey).toBe(
    "3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29",
  );
  vi.spyOn(crypto.subtle, "importKey").mockRejectedValue(new DOMException("", "NotSupportedError"));
  expect(await runOperations()).toEqual(expected);
});
