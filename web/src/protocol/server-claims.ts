/** When a device believes servers without a proof: a port of `ruvera.protocol.server_claims`. */

import type { Manifest } from "../election/manifest.ts";
import { VerificationError } from "../errors.ts";
import type { DeviceState } from "./device-state.ts";
import type { RefusalReason, Refused } from "./frames.ts";
import { verifyPeriod } from "./welcome.ts";

// A cast has time for this many connections.
const MAX_MISMATCH_COUNT = 16;
// From an honest server, each of these shows that no cluster or set can still count the ballot.
const REFUSALS_AFTER_DEAL: readonly RefusalReason[] = ["wrong_code", "postal", "closed"];
// An honest server that still runs another election or release sends these.
export const MISMATCH_REFUSALS: readonly (RefusalReason | null)[] = [
  "wrong_election",
  "unsupported_version",
  "malformed_frame",
];

/** The names of the servers that have made each claim. */
export class ServerClaims {
  readonly #serverNames = new Map<string | number, Set<string>>();

  constructor(private readonly manifest: Manifest) {}

  clear(): void {
    this.#serverNames.clear();
  }

  /** Forgets the servers that have made `claim`. */
  discardClaim(claim: string | number): void {
    this.#serverNames.delete(claim);
  }

  /** Counts a server's proof of an entry, and returns whether f + 1 servers have sent it. */
  confirmProof(claim: string, serverName: string): boolean {
    return this.#countClaim(claim, serverName) > this.manifest.faultLimit;
  }

  /** Counts a server's refusal or closing time, and returns whether enough servers agree. */
  confirmDenial(claim: RefusalReason | number, serverName: string): boolean {
    const { faultLimit, quorum, servers } = this.manifest;
    // The cast can succeed while a quorum runs this election.
    const isMismatch = MISMATCH_REFUSALS.some((reason) => reason === claim);
    const blockingCount = isMismatch ? servers.length - quorum + 1 : 0;
    const requiredCount = Math.max(2, faultLimit + 1, Math.min(blockingCount, MAX_MISMATCH_COUNT));
    return this.#countClaim(claim, serverName) >= Math.min(requiredCount, servers.length);
  }

  #countClaim(claim: string | number, serverName: string): number {
    const names = new Set(this.#serverNames.get(claim)).add(serverName);
    this.#serverNames.set(claim, names);
    return names.size;
  }
}

/** Verifies that an honest server could send this refusal to a device in `state`. */
export async function verifyRefusal(
  manifest: Manifest,
  state: DeviceState,
  { reason, entry }: Refused,
  closesAtS: number,
): Promise<void> {
  const seat = state.attempt?.seat;
  if ((seat || state.deposit_count > 0) && !REFUSALS_AFTER_DEAL.includes(reason)) {
    throw new VerificationError(
      `unproven refusal after the ${seat ? "deal" : "deposit"}: ${reason}`,
    );
  }
  const isClosed = (await verifyPeriod(manifest, entry, closesAtS)) === "closed";
  if (reason === "closed" && !isClosed) {
    throw new VerificationError("unproven refusal: no ledger entry ends the grace");
  }
}
