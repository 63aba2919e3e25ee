/** What the sequence of the page's field operations reveals about its choice. */

import { expect, test, vi } from "vitest";
import { getItem } from "../../src/arrays.ts";
import { commitOpenings, type Opening, PADDED_BITS } from "../../src/crypto/elgamal.ts";
import { encodePoints, generateScalar } from "../../src/crypto/group.ts";
import { proveBallot } from "../../src/crypto/proofs.ts";
import { election } from "../support/vectors.ts";

const operations = vi.hoisted((): PropertyKey[] => []);

vi.mock("../../src/crypto/group.ts", async (importOriginal) => {
  const group = await importOriginal<typeof import("../../src/crypto/group.ts")>();
  const field = new Proxy(
    {},
    {
      get(_, name): unknown {
        operations.push(name);
        return Reflect.get(group.Point.Fp, name);
      },
    },
  );
  // noble freezes Point, so the proxy needs another target.
  const Point = new Proxy(() => undefined, {
    get: (_, name): unknown => (name === "Fp" ? field : Reflect.get(group.Point, name)),
  });
  return { ...group, Point };
});

function recordOperations(choice: number): string {
  const openings = [1, 2].map((slot): Opening => [
    getItem(PADDED_BITS, Number(choice === slot)),
    generateScalar(),
  ]);
  operations.length = 0;
  const commitments = encodePoints(commitOpenings(election.electionKey, openings));
  proveBallot(election.electionKey, new Uint8Array(32), commitments, openings);
  return operations.map(String).join();
}

test("every choice makes the same field operations in the same order", () => {
  recordOperations(0); // Builds the tables.
  const traces = [0, 1, 2].map(recordOperations);
  expect(traces[0]).toContain("invertBatch");
  expect(new Set(traces).size).toBe(1);
});
