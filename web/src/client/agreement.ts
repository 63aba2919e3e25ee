/** Answers that more servers give than may be malicious. */

import type { Manifest, Server } from "../election/manifest.ts";
import { DecisionStatus, Result } from "./api-types.ts";
import { fetchResource } from "./api.ts";
import { ServerRotation, UnreachableError } from "./failover.ts";

/**
 * Queries one more server until enough values of `request` have the same `getKey`.
 *
 * Throws UnreachableError if too few servers agree.
 */
export async function fetchAgreedValue<T>(
  { servers, faultLimit }: Manifest,
  request: (server: Server, signal: AbortSignal) => Promise<T>,
  getKey: (value: T) => string,
  signal: AbortSignal,
): Promise<T> {
  const keys: string[] = [];
  for (let remainingServers = servers; ;) {
    const { server, value } = await new ServerRotation(remainingServers).runHedged(
      async (server, requestSignal) => ({ server, value: await request(server, requestSignal) }),
      signal,
    );
    const key = getKey(value);
    keys.push(key);
    if (keys.filter((item) => item === key).length > faultLimit) return value;
    remainingServers = remainingServers.filter((item) => item !== server);
    if (remainingServers.length === 0) throw new UnreachableError("the servers' answers differ");
  }
}

/** Returns the agreed reason of the cancellation, or null if the election is not cancelled. */
export async function fetchAgreedCancellation(
  manifest: Manifest,
  signal: AbortSignal,
): Promise<string | null> {
  const status = await fetchAgreedValue(
    manifest,
    (server, requestSignal) =>
      fetchResource(server, "/v1/decisions", DecisionStatus, requestSignal, manifest.digest),
    JSON.stringify,
    signal,
  );
  return status?.cancellation_reason ?? null;
}

/** Returns the agreed result, or null if there is none. */
export function fetchAgreedResult(manifest: Manifest, signal: AbortSignal): Promise<Result | null> {
  return fetchAgreedValue(
    manifest,
    (server, requestSignal) =>
      fetchResource(server, "/v1/result", Result, requestSignal, manifest.digest),
    JSON.stringify,
    signal,
  );
}
