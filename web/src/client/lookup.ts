/** Verified look-ups. A server whose response fails verification counts as unavailable. */

import * as z from "zod/mini";
import { equalBytes } from "../bytes.ts";
import type { Point } from "../crypto/group.ts";
import { JsonProvenEntry } from "../election/checkpoint.ts";
import type { Credential } from "../election/credentials.ts";
import type { Manifest } from "../election/manifest.ts";
import {
  JsonReceipt,
  type Receipt,
  verifyElectionKey,
  verifyVoterReceipt,
} from "../election/receipt.ts";
import { verifyMembership } from "../election/roll.ts";
import { VerificationError } from "../errors.ts";
import { Base64Bytes } from "../serialization.ts";
import { fetchResource } from "./api.ts";
import type { ServerRotation } from "./failover.ts";

const LOOKUP_TIMEOUT_MS = 30_000;
const RollMembership = z.object({ public_key: Base64Bytes, proof: Base64Bytes });

/** Each method throws UnreachableError if no server answers in time. */
export class Lookup {
  constructor(
    readonly manifest: Manifest,
    readonly rotation: ServerRotation,
  ) {}

  async isOnRoll({ voterIndex, signingKey }: Credential): Promise<boolean> {
    if (voterIndex >= this.manifest.rollSize) return false;
    return this.rotation.runHedged(async (server, signal) => {
      const member = await fetchResource(server, `/v1/roll/${voterIndex}`, RollMembership, signal);
      if (!member) throw new VerificationError(`server ${server.name} has another roll`);
      verifyMembership(this.manifest, voterIndex, member.public_key, member.proof);
      return equalBytes(member.public_key, signingKey.publicKey);
    }, AbortSignal.timeout(LOOKUP_TIMEOUT_MS));
  }

  /** Returns null during key generation. */
  fetchElectionKey(): Promise<Point | null> {
    return this.rotation.runHedged(async (server, signal) => {
      const proven = await fetchResource(server, "/v1/election-key", JsonProvenEntry, signal);
      return proven && verifyElectionKey(this.manifest, proven);
    }, AbortSignal.timeout(LOOKUP_TIMEOUT_MS));
  }

  /** Returns null if no ballot of `voterIndex` is stored. */
  fetchReceipt(voterIndex: number, timeoutMs = LOOKUP_TIMEOUT_MS): Promise<Receipt | null> {
    return this.rotation.runHedged(async (server, signal) => {
      const receipt = await fetchResource(
        server,
        `/v1/receipts/${voterIndex}`,
        JsonReceipt,
        signal,
      );
      if (receipt) await verifyVoterReceipt(this.manifest, receipt, voterIndex);
      return receipt;
    }, AbortSignal.timeout(timeoutMs));
  }
}
