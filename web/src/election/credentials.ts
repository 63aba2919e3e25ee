/** Voting codes, as in `ruvera.election.credentials`. */

import { bytesToNumberBE } from "@noble/curves/utils.js";
import { base32crockford } from "@scure/base";
import { hashFields } from "../crypto/hashing.ts";
import { importKeyPair, type KeyPair } from "../crypto/key-pair.ts";
import { decodeLinkEscapes } from "./link-escapes.ts";

export interface Credential {
  voterIndex: number;
  signingKey: KeyPair;
  /** The key material that encrypts the secrets in the device state. */
  stateSecret: Uint8Array;
}

export type CodeDefect = "length" | "character" | "checksum" | "ambiguous" | "link";

export class InvalidCodeError extends Error {
  constructor(readonly defect: CodeDefect) {
    super(`invalid voting code: ${defect}`);
  }
}

const CODE_LENGTH = 28;
const PAYLOAD_LENGTH = 24;
const INDEX_SIZE = 3;

/** Returns the credential of the one voting code in `text`, or throws InvalidCodeError. */
export async function parseCode(text: string, electionId: Uint8Array): Promise<Credential> {
  const payload = decodePayload(extractCode(text));
  const voterIndex = Number(bytesToNumberBE(payload.subarray(0, INDEX_SIZE)));
  const secret = payload.subarray(INDEX_SIZE);
  const seed = hashFields("credential", electionId, voterIndex, secret);
  return {
    voterIndex,
    signingKey: await importKeyPair("Ed25519", seed),
    stateSecret: hashFields("state-secret", voterIndex, secret),
  };
}

/** Returns the canonical characters of the code in `text`: a code, a link or a pasted sentence. */
export function extractCode(text: string): string {
  const decodedText = decodeLinkEscapes(text);
  const candidates = listCandidates(decodedText);
  const wellFormed = candidates.filter((candidate) => /^[0-9A-TV-Z]+$/.test(candidate));
  const [code, otherCode] = new Set(wellFormed.filter(hasValidChecksum));
  if (otherCode) throw new InvalidCodeError("ambiguous");
  if (code) return code;
  // The other parts of a link may resemble a mistyped code.
  const linkValue = /#code=([^&]*)/i.exec(decodedText)?.[1];
  if (linkValue !== undefined) return extractCode(linkValue);
  if (/https?:\/\//i.test(decodedText)) throw new InvalidCodeError("link");
  if (wellFormed.length > 0) throw new InvalidCodeError("checksum");
  throw new InvalidCodeError(candidates.length > 0 ? "character" : "length");
}

/** Returns the alphanumeric tokens in `text`, in the canonical characters of a code. */
export function listCodeTokens(text: string): string[] {
  return (
    text
      .normalize("NFKC")
      .replace(/\p{Cf}/gu, "")
      .toUpperCase()
      .replace(/O/g, "0")
      .replace(/[IL]/g, "1")
      .match(/[\p{L}\p{N}]+/gu) ?? []
  );
}

/** Returns each run of consecutive alphanumeric tokens in `text` that has a code's length. */
function listCandidates(text: string): string[] {
  const tokens = listCodeTokens(text);
  return tokens
    .map((_, index) =>
      tokens
        .slice(index, index + CODE_LENGTH)
        .reduce((run, token) => (run.length < CODE_LENGTH ? run + token : run)),
    )
    .filter((run) => run.length === CODE_LENGTH);
}

function decodePayload(code: string): Uint8Array {
  return base32crockford.decode(code.slice(0, PAYLOAD_LENGTH));
}

function hasValidChecksum(code: string): boolean {
  const checksum = base32crockford.encode(hashFields("code-checksum", decodePayload(code)));
  return checksum.startsWith(code.slice(PAYLOAD_LENGTH));
}
