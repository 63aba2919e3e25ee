/** How a question is decided: `ruvera.election.decision_rules`, as `ruvera.page.site` pins it. */

import * as z from "zod/mini";
import { Index } from "../serialization.ts";

/** A numerator and a denominator in decimal, since either may exceed 2 ** 53. */
const Fraction = z.tuple([z.string(), z.string()]);
export type Fraction = z.output<typeof Fraction>;

export const Rules = z.object({
  isMotion: z.boolean(),
  seats: Index,
  /** Null for a plurality vote. */
  requiredFraction: z.nullable(Fraction),
  isStrict: z.boolean(),
  base: z.enum(["votes", "ballots", "members"]),
  /** These count only as turnout. */
  uncountedOptions: z.array(Index),
  noneOption: z.nullable(Index),
  quorumFraction: z.nullable(Fraction),
});
export type Rules = z.output<typeof Rules>;
