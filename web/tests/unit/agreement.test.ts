import { afterEach, expect, test, vi } from "vitest";
import * as z from "zod/mini";
import { getItem } from "../../src/arrays.ts";
import { bytesToHex } from "../../src/bytes.ts";
import { fetchAgreedResult } from "../../src/client/agreement.ts";
import { fetchResource } from "../../src/client/api.ts";
import { UnreachableError } from "../../src/client/failover.ts";
import { manifest } from "../support/vectors.ts";

const servers = manifest.servers.map((server) => ({ ...server, url: server.name }));

afterEach(() => vi.unstubAllGlobals());

/** The server that is asked first always reports the count 9. The others report `getCount()`. */
function fetchWithMaliciousServer(getCount: () => number | null, digest = manifest.digest) {
  const headers = { "Ruvera-Manifest": bytesToHex(digest) };
  let maliciousUrl: string | undefined;
  vi.stubGlobal("fetch", (url: string) => {
    maliciousUrl ??= url;
    const count = url === maliciousUrl ? 9 : getCount();
    if (count === null)
      return Response.json({ error: "not_available", message: "" }, { status: 409, headers });
    const question = {
      counts: [count, 5],
      quorum_ballot_count: 0,
      outcome: { decision: "rejected", winning_options: [], tied_options: [] },
      deciding_figure: {
        options: [1],
        count: 5,
        vote_count: 20,
        is_tie: false,
        required_count: 11,
      },
    };
    const result = { manifest_digest: "", member_count: 20, questions: [question] };
    return Response.json(result, { headers });
  });
  return fetchAgreedResult({ ...manifest, servers, faultLimit: 1 }, new AbortController().signal);
}

test("one server can neither change nor invent the result", async () => {
  expect((await fetchWithMaliciousServer(() => 4))?.questions[0]?.counts).toEqual([4, 5]);
  expect(await fetchWithMaliciousServer(() => null)).toBeNull();
});

test("there is no result if no two servers agree", async () => {
  let count = 10;
  await expect(fetchWithMaliciousServer(() => count++)).rejects.toThrow(UnreachableError);
});

test.for([4, null])("the answer %s of another election's servers is ignored", async (count) => {
  await expect(fetchWithMaliciousServer(() => count, new Uint8Array(32))).rejects.toThrow(
    UnreachableError,
  );
});

test("a server without a quorum confirms no receipt", async () => {
  const body = { error: "no_quorum", message: "no quorum" };
  vi.stubGlobal("fetch", () => Response.json(body, { status: 503 }));
  const signal = new AbortController().signal;
  await expect(
    fetchResource(getItem(servers, 0), "/v1/receipts/0", z.unknown(), signal),
  ).rejects.toThrow("quorum");
});
