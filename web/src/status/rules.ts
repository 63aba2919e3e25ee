/** The thresholds that explain a decision, as `ruvera.election.result` applies them. */

import type { Manifest } from "../election/manifest.ts";

type Rules = Manifest["rules"];

export function getRuleName({ requiredFraction, areBlanksCounted }: Rules) {
  switch (requiredFraction?.join("/")) {
    case undefined:
      return "plurality";
    case "1/2":
      return areBlanksCounted ? "absolute" : "simple";
    case "2/3":
      return "two-thirds";
    case "3/4":
      return "three-quarters";
    default:
      return "fraction";
  }
}

/** Returns how many of `voteCount` votes pass the motion, or null for a plurality vote. */
export function computeRequiredVotes(
  { requiredFraction, tie }: Rules,
  voteCount: number,
): number | null {
  if (!requiredFraction) return null;
  if (requiredFraction.join("/") === "1/2" && tie === "reject")
    return Math.floor(voteCount / 2) + 1;
  return Math.max(multiplyRoundingUp(requiredFraction, voteCount), 1);
}

/** Returns the ballots that a decision needs in an electorate of `memberCount`. */
export function computeQuorum(
  { quorumFraction, quorumBallotCount }: Rules,
  memberCount: number,
): number {
  return quorumFraction ? multiplyRoundingUp(quorumFraction, memberCount) : quorumBallotCount;
}

function multiplyRoundingUp(fraction: [string, string], count: number): number {
  const [numerator, denominator] = [BigInt(fraction[0]), BigInt(fraction[1])];
  return Number((numerator * BigInt(count) + denominator - 1n) / denominator);
}
