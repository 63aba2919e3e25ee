import { hex } from "@scure/base";
import { expect, onTestFinished, test, vi } from "vitest";
import { deriveSecret } from "../../src/crypto/channel.ts";
import { importKeyPair } from "../../src/crypto/key-pair.ts";
import { signMessage, verifySignature } from "../../src/crypto/signing.ts";

test("a seed with a leading zero byte is imported without PKCS #8, as WebKitGTK requires", async () => {
  const seed = new Uint8Array(32);
  const importKey = vi.spyOn(crypto.subtle, "importKey");
  onTestFinished(() => {
    importKey.mockRestore();
  });
  const signingKey = await importKeyPair("Ed25519", seed);
  const exchangeKey = await importKeyPair("X25519", seed);
  expect(importKey.mock.calls.map(([format]) => format)).not.toContain("pkcs8");

  expect(hex.encode(signingKey.publicKey)).toBe(
    "3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29",
  );
  await verifySignature(signingKey.publicKey, seed, await signMessage(signingKey, seed));
  const peerKey = await importKeyPair("X25519", new Uint8Array(32).fill(9));
  expect(await deriveSecret(exchangeKey, peerKey.publicKey)).toEqual(
    await deriveSecret(peerKey, exchangeKey.publicKey),
  );
});
