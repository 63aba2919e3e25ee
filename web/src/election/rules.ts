/** How a question is decided, as `ruvera.page.site` describes it. */

import * as z from "zod/mini";
import { Index } from "../serialization.ts";

/** A numerator and a denominator in decimal, since either may exceed 2 ** 53. */
const Fraction = z.tuple([z.string(), z.string()]);

export const Rules = z.object({
  /** Null for a plurality vote. */
  requiredFraction: z.nullable(Fraction),
  areBlanksCounted: z.boolean(),
  /** These count only as turnout. */
  uncountedOptions: z.array(Index),
  isOfAllMembers: z.boolean(),
  tie: z.enum(["pass", "reject"]),
  quorumBallotCount: Index,
  quorumFraction: z.nullable(Fraction),
});
export type Rules = z.output<typeof Rules>;
