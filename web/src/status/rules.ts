/** Quorums and percentages, as `ruvera.election.percentages` computes them. */

import type { Fraction, Rules } from "../election/rules.ts";

/** Returns the ballots that a decision needs in an electorate of `memberCount`. */
export function computeQuorum({ quorumFraction }: Rules, memberCount: number): number {
  if (!quorumFraction) return 0;
  const [numerator, denominator] = [BigInt(quorumFraction[0]), BigInt(quorumFraction[1])];
  return Number((numerator * BigInt(memberCount) + denominator - 1n) / denominator);
}

/** Returns the turnout, which is below a quorum's percentage only if that quorum is missed. */
export function roundTurnout(questions: { rules: Rules }[], count: number, memberCount: number) {
  return questions
    .map(({ rules }) => roundFraction(count, memberCount, rules.quorumFraction))
    .reduce((left, right) => (right.decimalCount > left.decimalCount ? right : left));
}

/** Returns `count / total`, and its decimals in percent, rounded on its side of `threshold`. */
export function roundFraction(count: number, total: number, threshold: Fraction | null) {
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
