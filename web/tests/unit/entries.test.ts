/** A ledger of version 4 may have accepted an entry without its trailing default fields. */

import { encode } from "@msgpack/msgpack";
import { expect, test } from "vitest";
import { decodeEntry } from "../../src/election/entries.ts";

const ENTRY_VERSION = 5;
const KEY = new Uint8Array(33);
const CLUSTER_ID = new Uint8Array(32);

test.for([
  [["election_opened", KEY], { trusteeSignatures: [] }],
  [["election_opened", KEY, []], { trusteeSignatures: [] }],
  [["cluster_aborted", CLUSTER_ID], { dissolveProof: null, absentVoters: [] }],
  [["cluster_aborted", CLUSTER_ID, null], { dissolveProof: null, absentVoters: [] }],
] as const)("short entry %# has the defaults", ([fields, expected]) => {
  expect(decodeEntry(Uint8Array.of(ENTRY_VERSION, ...encode(fields)))).toMatchObject(expected);
});
