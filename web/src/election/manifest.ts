/** The digest of the pinned manifest and the fields that the pages need (`ruvera.page.site`). */

import * as z from "zod/mini";
import { Base64Bytes, Index } from "../serialization.ts";

const Server = z.object({
  name: z.string(),
  region: Index,
  url: z.string(),
  signingKey: Base64Bytes,
});
export type Server = z.output<typeof Server>;

/** A numerator and a denominator in decimal, since either may exceed 2 ** 53. */
const Fraction = z.tuple([z.string(), z.string()]);

const Rules = z.object({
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

export const Manifest = z.object({
  version: Index,
  digest: Base64Bytes,
  question: z.string(),
  options: z.array(z.string()),
  slotCount: Index,
  opensAtS: z.number(),
  closesAtS: z.number(),
  rules: Rules,
  helpContact: z.string(),
  officerKey: z.nullable(Base64Bytes),
  /** Verified by the page's builder. If it is null, each device verifies its gateway's proof. */
  electionKey: z.nullable(Base64Bytes),
  rollSize: Index,
  rollRoot: Base64Bytes,
  majority: Index,
  quorum: Index,
  faultLimit: Index,
  servers: z.array(Server),
});
export type Manifest = z.output<typeof Manifest>;
