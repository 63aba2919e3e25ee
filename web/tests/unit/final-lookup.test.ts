import { base64 } from "@scure/base";
import { afterEach, expect, test, vi } from "vitest";
import * as z from "zod/mini";
import { getItem } from "../../src/arrays.ts";
import { bytesToHex } from "../../src/bytes.ts";
import { fetchFinalStatus } from "../../src/client/final-lookup.ts";
import { hashLeaf } from "../../src/crypto/merkle.ts";
import { decodeReceipt, JsonReceipt } from "../../src/election/receipt.ts";
import { credential, manifest, vectors } from "../support/vectors.ts";

const CERTIFICATE = {
  closes_at_s: manifest.closesAtS,
  grace_ended_at_s: null,
  grace_ballot_count: null,
  is_officer_waived: false,
  amendment_counts: {},
  recoveries: [],
  rollbacks: [],
  result: {
    manifest_digest: bytesToHex(manifest.digest),
    member_count: 30,
    questions: [],
  },
};

afterEach(() => vi.unstubAllGlobals());

test("the final files yield the receipt that a server issues", async () => {
  const validVectors = vectors.receipts.filter((vector) => vector.isValid);
  const receipt = decodeReceipt(getItem(validVectors, 0).file);
  const { entry } = z.encode(JsonReceipt, receipt);
  const { publicKey } = credential.signingKey;
  const voter = { public_key: base64.encode(publicKey), ledger_index: entry.index };
  const files: Record<string, unknown> = {
    "final/certificate.json": CERTIFICATE,
    "final/voters/0.json": { voters: [voter], proof: "", grants: [] },
    "final/entries/0.json": { [entry.index]: entry },
    "final/checkpoint.json": entry.checkpoint,
  };
  vi.stubGlobal("fetch", (url: string) => Response.json(files[url]));
  const status = await fetchFinalStatus(
    { ...manifest, rollSize: 1, rollRoot: hashLeaf(publicKey) },
    "",
    { ...credential, voterIndex: receipt.voter_index },
  );
  expect(status.receipt).toEqual(receipt);
});

test.for([
  { postal_voters: [0], refusal: "postal" },
  { postal_voters: [1], refusal: "wrong_code" },
  { postal_voters: undefined, refusal: "wrong_code" },
])("K748: a member without a key in the final files: %o", async ({ postal_voters, refusal }) => {
  const voters = [{ public_key: "", ledger_index: null }];
  const files: Record<string, unknown> = {
    "final/certificate.json": CERTIFICATE,
    "final/voters/0.json": { voters, proof: "", grants: [], postal_voters },
  };
  vi.stubGlobal("fetch", (url: string) => Response.json(files[url]));
  const status = await fetchFinalStatus(manifest, "", { ...credential, voterIndex: 0 });
  expect(status).toMatchObject({ period: "closed", refusal });
});
