import type { Manifest } from "../election/manifest.ts";
import { Result } from "./api-types.ts";
import { fetchResource } from "./api.ts";
import { ServerRotation, UnreachableError } from "./failover.ts";

/**
 * Returns the result, or null if there is none, as reported by more servers than may be malicious.
 *
 * Throws UnreachableError if too few servers agree.
 */
export async function fetchAgreedResult(
  { servers, faultLimit }: Manifest,
  signal: AbortSignal,
): Promise<Result | null> {
  const encodedResults: string[] = [];
  for (let remainingServers = servers; ;) {
    const { server, result } = await new ServerRotation(remainingServers).runHedged(
      async (server, requestSignal) => ({
        server,
        result: await fetchResource(server, "/v1/result", Result, requestSignal),
      }),
      signal,
    );
    const encodedResult = JSON.stringify(result);
    encodedResults.push(encodedResult);
    if (encodedResults.filter((item) => item === encodedResult).length > faultLimit) return result;
    remainingServers = remainingServers.filter((item) => item !== server);
    if (remainingServers.length === 0) throw new UnreachableError("the servers' results differ");
  }
}
