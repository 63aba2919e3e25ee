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

export const Manifest = z.object({
  digest: Base64Bytes,
  question: z.string(),
  options: z.array(z.string()),
  slotCount: Index,
  opensAtS: z.number(),
  closesAtS: z.number(),
  majorityRule: z.enum(["simple", "absolute", "two-thirds", "three-quarters", "plurality"]),
  quorumBallotCount: Index,
  rollSize: Index,
  rollRoot: Base64Bytes,
  majority: Index,
  servers: z.array(Server),
});
export type Manifest = z.output<typeof Manifest>;
