/** The data of the status page, all from one server. */

import { bytesToHex } from "@noble/hashes/utils.js";
import * as z from "zod/mini";
import { fetchResource } from "../client/api.ts";
import type { ServerRotation } from "../client/failover.ts";
import type { Manifest, Server } from "../election/manifest.ts";
import { VerificationError } from "../errors.ts";
import { Index } from "../serialization.ts";

const FETCH_TIMEOUT_MS = 20_000;
// Long enough to reach another server, so that one isolated server shows no false outage.
const PROVISIONAL_DELAY_MS = 1000;

const Region = z.object({
  name: z.string(),
  live_server_count: Index,
  servers: z.array(z.object({ name: z.string(), is_live: z.boolean() })),
});
export type Region = z.output<typeof Region>;

const Status = z.object({
  manifest_digest: z.string(),
  time_s: z.number(),
  phase: z.nullable(z.enum(["key_generation", "open", "closed", "decrypted"])),
  live_server_count: Index,
  has_quorum: z.boolean(),
  regions: z.array(Region),
  blockers: z.array(z.string()),
});
export type Status = z.output<typeof Status>;

const Turnout = z.object({
  ballot_count: Index,
  samples: z.array(z.object({ time_s: z.number(), ballot_count: Index })),
});
export type Turnout = z.output<typeof Turnout>;

const Result = z.object({
  counts: z.array(Index),
  ballot_count: Index,
  outcome: z.object({
    decision: z.enum(["passed", "rejected", "decided", "tied", "no_quorum"]),
    winning_option: z.nullable(Index),
  }),
});
export type Result = z.output<typeof Result>;

export interface Snapshot {
  server: Server;
  status: Status;
  turnout: Turnout | null;
  result: Result | null;
}

async function fetchServerSnapshot(
  manifest: Manifest,
  server: Server,
  signal: AbortSignal,
): Promise<Snapshot> {
  const status = await fetchResource(server, "/v1/status", Status, signal);
  if (status?.manifest_digest !== bytesToHex(manifest.digest)) {
    throw new VerificationError(`server ${server.name} runs an election with another manifest`);
  }
  const [turnout, result] = await Promise.all([
    status.phase && fetchResource(server, "/v1/turnout", Turnout, signal),
    status.phase === "decrypted" ? fetchResource(server, "/v1/result", Result, signal) : null,
  ]);
  return { server, status, turnout, result };
}

/**
 * Prefers a server that is in contact with a majority. Returns null if no server answers.
 *
 * If that search is slow, `onProvisional` receives the snapshot of a server without a majority.
 */
export async function fetchSnapshot(
  manifest: Manifest,
  rotation: ServerRotation,
  onProvisional?: (snapshot: Snapshot | null) => void,
): Promise<Snapshot | null> {
  const minoritySnapshots: Snapshot[] = [];
  const selectMinoritySnapshot = () =>
    minoritySnapshots.find(({ status }) => status.phase) ?? minoritySnapshots[0] ?? null;
  let isSearching = true;
  try {
    return await rotation.runHedged(async (server, signal) => {
      const snapshot = await fetchServerSnapshot(manifest, server, signal);
      if (snapshot.status.has_quorum) return snapshot;
      minoritySnapshots.push(snapshot);
      setTimeout(() => {
        if (isSearching) onProvisional?.(selectMinoritySnapshot());
      }, PROVISIONAL_DELAY_MS);
      throw new Error(`server ${server.name} has no contact with a majority`);
    }, AbortSignal.timeout(FETCH_TIMEOUT_MS));
  } catch {
    return selectMinoritySnapshot();
  } finally {
    isSearching = false;
  }
}

/** Returns the state of the election by the server's clock. */
export function getElectionState(manifest: Manifest, { phase, time_s, has_quorum }: Status) {
  if (phase === "decrypted") return "final";
  if (phase === null) return "unavailable";
  if (phase === "key_generation") return "preparing";
  if (phase === "closed" || time_s >= manifest.closesAtS) return "counting";
  if (time_s < manifest.opensAtS) return "scheduled";
  return has_quorum ? "open" : "paused";
}
