/** With a key part of the trustees, not even all servers can give a device their own key. */

import { base64 } from "@scure/base";
import { expect, test } from "vitest";
import { decodePoint } from "../../src/crypto/group.ts";
import { JsonProvenEntry, verifyProvenEntry } from "../../src/election/checkpoint.ts";
import { Manifest } from "../../src/election/manifest.ts";
import { verifyElectionKey } from "../../src/election/receipt.ts";
import { VerificationError } from "../../src/errors.ts";
import { vectors } from "../support/vectors.ts";

const { valid, forged, key } = vectors.openings;
const manifest = Manifest.parse(vectors.openings.manifest);

test("the key that the trustees signed is accepted", async () => {
  const electionKey = await verifyElectionKey(manifest, JsonProvenEntry.parse(valid));
  expect(electionKey.equals(decodePoint(base64.decode(key)))).toBe(true);
});

test.each(Object.entries(forged))("a certified key is refused with: %s", async (_name, data) => {
  const proven = JsonProvenEntry.parse(data);
  expect((await verifyProvenEntry(manifest, proven)).tag).toBe("election_opened");
  await expect(verifyElectionKey(manifest, proven)).rejects.toThrow(VerificationError);
});
