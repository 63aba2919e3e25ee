// The browser half of `python -m benchmarks.checkpoint_signatures`, which passes vectors on stdin.
// A voter verifies few checkpoints, so each sample is the first call in a fresh page.
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { gzipSync } from "node:zlib";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { buildSync } from "esbuild";
import { chromium } from "playwright-core";

// The voter page bundles secp256k1 in either case.
const COMMON_SOURCE = `
  import { secp256k1 } from "@noble/curves/secp256k1.js";
  import { hexToBytes } from "@noble/hashes/utils.js";
  globalThis.curve = secp256k1;`;
const SOURCES = {
  ed25519: `
    globalThis.verifyCheckpoint = async (digest, { keys, signatures }) => {
      const results = await Promise.all(signatures.match(/.{132}/g).map(async (item) => {
        const encodedKey = hexToBytes(keys[parseInt(item.slice(0, 4), 16)]);
        const key = await crypto.subtle.importKey("raw", encodedKey, "Ed25519", false, ["verify"]);
        return crypto.subtle.verify("Ed25519", key, hexToBytes(item.slice(4)), hexToBytes(digest));
      }));
      return results.length > keys.length / 2 && results.every(Boolean);
    };`,
  bls: `
    import { bls12_381 } from "@noble/curves/bls12-381.js";
    globalThis.verifyCheckpoint = async (digest, { keys, signatures }) => {
      const packed = hexToBytes(signatures), scheme = bls12_381.longSignatures;
      const signers = keys.filter((_, index) => (packed[96 + (index >> 3)] >> (index & 7)) & 1);
      const key = signers
        .map(([x, y]) => bls12_381.G1.Point.fromAffine({ x: BigInt(x), y: BigInt(y) }))
        .reduce((sum, point) => sum.add(point));
      const message = scheme.hash(hexToBytes(digest), "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_");
      return signers.length > keys.length / 2 && scheme.verify(packed.slice(0, 96), message, key);
    };`,
};

async function measureVerification(browser, url, bundle, rate, digest, checkpoint) {
  const page = await browser.newPage();
  await page.goto(url);
  const session = await page.context().newCDPSession(page);
  await session.send("Emulation.setCPUThrottlingRate", { rate });
  await page.addScriptTag({ content: bundle });
  const elapsedMs = await page.evaluate(
    async ([digest, checkpoint]) => {
      const startMs = performance.now();
      const isValid = await globalThis.verifyCheckpoint(digest, checkpoint);
      const elapsedMs = performance.now() - startMs;
      if (!isValid || (await globalThis.verifyCheckpoint("00", checkpoint))) {
        throw new Error("verifyCheckpoint returned a wrong result");
      }
      return elapsedMs;
    },
    [digest, checkpoint],
  );
  await page.close();
  return elapsedMs;
}

const vectors = JSON.parse(readFileSync(0, "utf8"));
const server = createServer((_, response) => response.end("<!doctype html>")).listen(0, "127.0.0.1");
const browser = await chromium.launch({ executablePath: "/usr/bin/chromium" });
const url = `http://127.0.0.1:${server.address().port}`;
for (const vector of vectors) {
  // The best case for BLS: the manifest holds uncompressed keys, which the page does not validate.
  vector.bls.keys = vector.bls.keys.map((key) => Object.values(bls12_381.G1.Point.fromHex(key).toAffine()).map(String));
  for (const rate of [1, 1, 1, 4, 4, 4]) {
    for (const [scheme, source] of Object.entries(SOURCES)) {
      const stdin = { contents: COMMON_SOURCE + source, resolveDir: import.meta.dirname };
      const bundle = buildSync({ stdin, bundle: true, minify: true, write: false }).outputFiles[0].text;
      const elapsedMs = await measureVerification(browser, url, bundle, rate, vector.digest, vector[scheme]);
      console.log(`${vector.bls.keys.length} servers, ${rate}x, ${scheme}: ${elapsedMs.toFixed(1)} ms, ${gzipSync(bundle).length} B gzip`);
    }
  }
}
await browser.close();
server.close();
