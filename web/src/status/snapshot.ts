/** The state of the election, from the site's final files or, but for the result, one server. */

import { bytesToHex } from "@noble/hashes/utils.js";
import { fetchAgreedResult } from "../client/agreed-result.ts";
import { type Conduct, type Result, Status, Turnout } from "../client/api-types.ts";
import { fetchResource } from "../client/api.ts";
import { ServerRotation } from "../client/failover.ts";
import { fetchCertificate, fetchFinalFile } from "../client/final-data.ts";
import type { Server } from "../election/manifest.ts";
import { VerificationError } from "../errors.ts";
import { manifest, siteUrl } from "../ui/site.ts";

const FETCH_TIMEOUT_MS = 20_000;
const MAX_SERVERS_PER_FETCH = 3;
// Long enough to reach another server, so that one isolated server shows no false outage.
const PROVISIONAL_DELAY_MS = 1000;

export interface Snapshot {
  /** Null if the snapshot comes from the final files. */
  live: { server: Server; status: Status } | null;
  conduct: Conduct;
  recoveryCount: number;
  turnout: Turnout | null;
  result: Result | null;
}

export type ElectionState = ReturnType<typeof getElectionState>;

export function getElectionState({ live, result }: Snapshot) {
  if (!live || result) return "final";
  const { phase, period, has_quorum } = live.status;
  if (phase === null) return "unavailable";
  if (phase === "key_generation") return "preparing";
  if (phase === "closed" || phase === "decrypted" || period === "closed") return "counting";
  if (period === "before_opening") return "scheduled";
  if (!has_quorum) return "paused";
  return period === "grace" ? "grace" : "open";
}

/** Returns null unless the site has the final files of this election. */
export async function fetchFinalSnapshot(): Promise<Snapshot | null> {
  try {
    const conduct = await fetchCertificate(manifest, siteUrl);
    const turnout = await fetchFinalFile(siteUrl, "turnout", Turnout);
    const { result, recoveries } = conduct;
    return { live: null, conduct, recoveryCount: recoveries.length, turnout, result };
  } catch (error) {
    console.info("The final files are unavailable:", error);
    return null;
  }
}

async function fetchServerSnapshot(server: Server, signal: AbortSignal) {
  const status = await fetchResource(server, "/v1/status", Status, signal);
  if (status?.manifest_digest !== bytesToHex(manifest.digest)) {
    throw new VerificationError(`server ${server.name} runs an election with another manifest`);
  }
  const turnout = status.phase && (await fetchResource(server, "/v1/turnout", Turnout, signal));
  return {
    live: { server, status },
    conduct: status,
    recoveryCount: status.recovery_count ?? 0,
    turnout,
    result: null,
  };
}

let rotation = new ServerRotation(manifest.servers);

/**
 * Prefers a server that is in contact with a majority. Returns null if no server answers.
 *
 * If that search is slow, `onProvisional` receives the snapshot of a server without a majority.
 */
async function findServerSnapshot(
  onProvisional?: (snapshot: Snapshot | null) => void,
): Promise<Snapshot | null> {
  const minoritySnapshots: Snapshot[] = [];
  const selectMinoritySnapshot = () =>
    minoritySnapshots.find(({ live }) => live?.status.phase) ?? minoritySnapshots[0] ?? null;
  const search = new AbortController();
  let [requestCount, failureCount] = [0, 0];
  const requestSnapshot = async (server: Server, signal: AbortSignal) => {
    if (++requestCount > MAX_SERVERS_PER_FETCH) throw new Error("the request limit is reached");
    try {
      const snapshot = await fetchServerSnapshot(server, signal);
      if (snapshot.live.status.has_quorum && snapshot.live.status.phase) return snapshot;
      minoritySnapshots.push(snapshot);
      setTimeout(() => {
        if (!search.signal.aborted) onProvisional?.(selectMinoritySnapshot());
      }, PROVISIONAL_DELAY_MS);
      throw new Error(`server ${server.name} has no contact with a majority`);
    } catch (error) {
      if (++failureCount === MAX_SERVERS_PER_FETCH) search.abort();
      throw error;
    }
  };
  try {
    const timeout = AbortSignal.timeout(FETCH_TIMEOUT_MS);
    const signal = AbortSignal.any([search.signal, timeout]);
    return await rotation.runHedged(requestSnapshot, signal);
  } catch {
    // With a fixed order, the request limit could skip the same servers in every fetch.
    rotation = new ServerRotation(manifest.servers);
    return selectMinoritySnapshot();
  } finally {
    search.abort();
  }
}

/** Returns the snapshot of `findServerSnapshot`, with the result once enough servers agree on it. */
export async function fetchLiveSnapshot(
  onProvisional?: (snapshot: Snapshot | null) => void,
): Promise<Snapshot | null> {
  const snapshot = await findServerSnapshot(onProvisional);
  if (snapshot?.live?.status.phase !== "decrypted") return snapshot;
  const timeout = AbortSignal.timeout(FETCH_TIMEOUT_MS);
  const result = await fetchAgreedResult(manifest, timeout).catch(() => null);
  // This server may have lied about the phase.
  if (!result) rotation.skipServer();
  return { ...snapshot, result };
}
