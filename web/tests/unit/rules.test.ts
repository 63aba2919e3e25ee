import { expect, test } from "vitest";
import {
  computeQuorum,
  computeRequiredVotes,
  getRuleName,
  roundFraction,
} from "../../src/status/rules.ts";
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
    const rules = { ...manifest.questions[0].rules, tie };
    expect(
      computeRequiredVotes({ ...rules, requiredFraction: [numerator, denominator] }, voteCount),
    ).toBe(expected);
  },
);

test.for([
  [16, 24, "2", "3", 0.667, 1],
  [1, 3, "1", "3", 0.3334, 2],
  [16, 24, "6667", "10000", 0.66667, 3],
  [1_000_001, 2_000_000, "1", "2", 0.500001, 4],
  [9_999, 10_000, "1", "1", 0.9999, 2],
  [0, 0, "1", "2", 0, 1],
] as const)(
  "%i of %i stays on its side of %s/%s",
  ([count, total, numerator, denominator, value, decimalCount]) => {
    expect(roundFraction(count, total, [numerator, denominator])).toEqual({ value, decimalCount });
  },
);

test("unanimity and a majority of all members have their own wording", () => {
  expect(getRuleName({ ...manifest.questions[0].rules, requiredFraction: ["1", "1"] })).toBe(
    "unanimous",
  );
  expect(getRuleName({ ...manifest.questions[0].rules, isOfAllMembers: true })).toBe("members");
});

test("a fractional quorum follows the electorate", () => {
  const rules = { ...manifest.questions[0].rules, quorumBallotCount: 100 };
  expect(computeQuorum({ ...rules, quorumFraction: ["1", "4"] }, 401)).toBe(101);
  expect(computeQuorum({ ...rules, quorumFraction: null }, 401)).toBe(100);
});
