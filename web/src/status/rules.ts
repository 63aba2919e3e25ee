/** The thresholds that explain a decision, as `ruvera.election.result` applies them. */

import type { Rules } from "../election/rules.ts";

export function getRuleName({ requiredFraction, areBlanksCounted, isOfAllMembers }: Rules) {
  if (isOfAllMembers) return "members";
  switch (requiredFraction?.join("/")) {
    case undefined:
      return "plurality";
    case "1/2":
      return areBlanksCounted ? "absolute" : "simple";
    case "2/3":
      return "two-thirds";
    case "3/4":
      return "three-quarters";
    case "1/1":
      return "unanimous";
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

/** Returns `count / total`, and its decimals in percent, rounded on its side of `threshold`. */
export function roundFraction(count: number, total: number, threshold: [string, string] | null) {
  const [numerator, denominator] = [BigInt(count), BigInt(total || 1)];
  const compare = (top: bigint, bottom: bigint) =>
    threshold && Math.sign(Number(top * BigInt(threshold[1]) - BigInt(threshold[0]) * bottom));
  const side = compare(numerator, denominator);
  for (let decimalCount = 1, scale = 1000n; ; decimalCount++, scale *= 10n) {
    // Only the certificate's two decimals round a value at the threshold up.
    const offset = side === 0 && decimalCount > 1 ? denominator - 1n : denominator / 2n;
    const units = (numerator * scale + offset) / denominator;
    const roundedSide = compare(units, scale);
    if (side === 0 ? roundedSide !== -1 : roundedSide === side)
      return { value: Number(units) / Number(scale), decimalCount };
  }
}

function multiplyRoundingUp(fraction: [string, string], count: number): number {
  const [numerator, denominator] = [BigInt(fraction[0]), BigInt(fraction[1])];
  return Number((numerator * BigInt(count) + denominator - 1n) / denominator);
}
