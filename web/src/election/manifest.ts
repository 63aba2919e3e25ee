/** The digest of the pinned manifest and the fields that the pages need (`ruvera.page.site`). */

import * as z from "zod/mini";
import { Base64Bytes, Index } from "../serialization.ts";
import { Question } from "./question.ts";

const Server = z.object({
  name: z.string(),
  region: Index,
  url: z.string(),
  signingKey: Base64Bytes,
});
export type Server = z.output<typeof Server>;

export const Manifest = z.object({
  digest: Base64Bytes,
  organization: z.string(),
  questions: z.tuple([Question], Question),
  opensAtS: z.number(),
  closesAtS: z.number(),
  graceS: z.number(),
  helpContact: z.string(),
  officerKey: z.nullable(Base64Bytes),
  /** Verified by the page's builder. If it is null, each device verifies its gateway's proof. */
  electionKey: z.nullable(Base64Bytes),
  electionId: Base64Bytes,
  rollSize: Index,
  rollRoot: Base64Bytes,
  majority: Index,
  quorum: Index,
  faultLimit: Index,
  servers: z.array(Server),
  trustees: z.array(
    z.object({ name: z.string(), signingKey: Base64Bytes, exchangeKey: Base64Bytes }),
  ),
  /** The number of trustees whose shares open a deposit. */
  releaseThreshold: Index,
  /** The number of trustees who must sign the election key, or 0 if they hold no part of it. */
  trusteeKeyThreshold: Index,
});
export type Manifest = z.output<typeof Manifest>;
