import { expect, test } from "vitest";
import { computeQuorum, computeRequiredVotes } from "../../src/status/rules.ts";
import { manifest } from "../support/vectors.ts";

test.for([
  ["1", "2", "reject", 30, 16],
  ["1", "2", "pass", 30, 15],
  ["1", "2", "pass", 0, 1],
  ["2", "3", "reject", 21, 14],
  ["2", "3", "reject", 22, 15],
  ["500000000000000001", "1000000000000000000", "pass", 30, 16],
] as const)(
  "%s/%s with the tie rule %s needs, of %i votes, %i",
  ([numerator, denominator, tie, voteCount, expected]) => {
    const rules = { ...manifest.rules, tie };
    expect(
      computeRequiredVotes({ ...rules, requiredFraction: [numerator, denominator] }, voteCount),
    ).toBe(expected);
  },
);

test("a fractional quorum follows the electorate", () => {
  const rules = { ...manifest.rules, quorumBallotCount: 100 };
  expect(computeQuorum({ ...rules, quorumFraction: ["1", "4"] }, 401)).toBe(101);
  expect(computeQuorum({ ...rules, quorumFraction: null }, 401)).toBe(100);
});
