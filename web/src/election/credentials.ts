/** Voting codes, as in `ruvera.election.credentials`. */

import { bytesToNumberBE } from "@noble/curves/utils.js";
import { base32crockford } from "@scure/base";
import { hashFields } from "../crypto/hashing.ts";
import { importKeyPair, type KeyPair } from "../crypto/key-pair.ts";

export interface Credential {
  voterIndex: number;
  signingKey: KeyPair;
}

export type CodeDefect = "length" | "character" | "checksum";

export class InvalidCodeError extends Error {
  constructor(readonly defect: CodeDefect) {
    super(`voting code has an invalid ${defect}`);
  }
}

const CODE_LENGTH = 28;
const PAYLOAD_LENGTH = 24;
const INDEX_SIZE = 3;

/** Returns the credential in a voting code or personal link, or throws InvalidCodeError. */
export async function parseCode(text: string): Promise<Credential> {
  const characters = text
    .replace(/^.*#code=/s, "")
    .replace(/[\s\-\u2010-\u2015\u2212]/g, "")
    .toUpperCase()
    .replace(/O/g, "0")
    .replace(/[IL]/g, "1");
  if (characters.length !== CODE_LENGTH) throw new InvalidCodeError("length");
  if (/[^0-9A-TV-Z]/.test(characters)) throw new InvalidCodeError("character");
  const payload = base32crockford.decode(characters.slice(0, PAYLOAD_LENGTH));
  const checksum = base32crockford.encode(hashFields("code-checksum", payload));
  if (!checksum.startsWith(characters.slice(PAYLOAD_LENGTH)))
    throw new InvalidCodeError("checksum");
  const voterIndex = Number(bytesToNumberBE(payload.subarray(0, INDEX_SIZE)));
  const seed = hashFields("credential", voterIndex, payload.subarray(INDEX_SIZE));
  return { voterIndex, signingKey: await importKeyPair("Ed25519", seed) };
}
