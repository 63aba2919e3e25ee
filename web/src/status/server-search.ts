/** Finds a server that reports the election's status, with few requests if the servers are healthy. */

import type { Status } from "../client/api-types.ts";
import { ApiError } from "../client/api.ts";
import { sleep } from "../client/timers.ts";
import type { Server } from "../election/manifest.ts";

const SEARCH_TIMEOUT_MS = 20_000;
// A batch starts when the previous one has failed, or after the previous one's `hedgeDelayMs`.
// If a majority answers, 16 random servers include none of it with a probability under 2 ** -16.
const BATCHES = [
  { serverCount: 1, hedgeDelayMs: 1000 },
  { serverCount: 2, hedgeDelayMs: 2500 },
  { serverCount: 4, hedgeDelayMs: 5000 },
  { serverCount: 9, hedgeDelayMs: 0 },
];
// Under overload, further batches would only add to the load.
const MAX_REFUSAL_COUNT = 3;
// Long enough to reach another server, so that one isolated server shows no false outage.
const PROVISIONAL_DELAY_MS = 1000;

/** "busy" if a server refused the request, and "unreachable" if none answered. */
export type SearchFailure = "busy" | "unreachable";

interface SearchResponse {
  status: Pick<Status, "has_quorum" | "phase"> &
    Partial<Pick<Status, "recovery_count" | "ledger_size">>;
}

/** Orders the more advanced response first. A recovery can shorten the ledger. */
function compareProgress({ status: first }: SearchResponse, { status: second }: SearchResponse) {
  return (
    (second.recovery_count ?? 0) - (first.recovery_count ?? 0) ||
    (second.ledger_size ?? 0) - (first.ledger_size ?? 0)
  );
}

export class ServerSearch {
  #preferredServer: Server | undefined;

  constructor(private readonly servers: readonly Server[]) {}

  /** Makes the next search start at a random server, instead of the one that answered last. */
  forgetServer(): void {
    this.#preferredServer = undefined;
  }

  /**
   * Returns the first response of a server that has a quorum, or else the best of the others.
   *
   * If the search is slow, `onProvisional` receives the best response so far.
   */
  async findResponse<T extends SearchResponse>(
    request: (server: Server, signal: AbortSignal) => Promise<T>,
    onProvisional?: (response: T) => void,
  ): Promise<T | SearchFailure> {
    const search = new AbortController();
    const signal = AbortSignal.any([search.signal, AbortSignal.timeout(SEARCH_TIMEOUT_MS)]);
    const responses: T[] = [];
    const isAuthoritative = ({ status }: T) => status.has_quorum && status.phase !== null;
    const selectResponse = () =>
      responses.find(isAuthoritative) ??
      responses.filter(({ status }) => status.phase).sort(compareProgress)[0] ??
      responses[0];
    let refusalCount = 0;
    const queryServer = async (server: Server) => {
      try {
        const response = await request(server, signal);
        responses.push(response);
        if (isAuthoritative(response)) {
          this.#preferredServer = server;
          search.abort();
        }
        void sleep(PROVISIONAL_DELAY_MS, signal).then(() => {
          if (!signal.aborted) onProvisional?.(selectResponse() ?? response);
        });
      } catch (error) {
        if (error instanceof ApiError) refusalCount += 1;
      }
    };
    const remainingServers = this.#shuffleServers();
    const batches: Promise<unknown>[] = [];
    for (const { serverCount, hedgeDelayMs } of BATCHES) {
      if (signal.aborted || refusalCount >= MAX_REFUSAL_COUNT) break;
      const batch = Promise.all(remainingServers.splice(0, serverCount).map(queryServer));
      batches.push(batch);
      await Promise.race([batch, sleep(hedgeDelayMs, signal)]);
    }
    await Promise.all(batches);
    search.abort();
    return selectResponse() ?? (refusalCount > 0 ? "busy" : "unreachable");
  }

  #shuffleServers(): Server[] {
    return this.servers
      .map((server) => ({ server, rank: server === this.#preferredServer ? -1 : Math.random() }))
      .sort((first, second) => first.rank - second.rank)
      .map(({ server }) => server);
  }
}
