/** Server selection and hedged requests, as in `ruvera.client.failover`. */

import { getItem } from "../arrays.ts";
import type { Server } from "../election/manifest.ts";
import { computeBackoffMs, HEDGE_DELAY_FACTOR } from "./retry-policy.ts";
import { sleep } from "./timers.ts";

export const HEDGE_DELAY_MS = 1000;
const MAX_HEDGE_DELAY_MS = 5000;
const MAX_HEDGED_REQUESTS = 8;

/** Every server that was tried failed to answer. */
export class UnreachableError extends Error {}

function generateIndex(length: number): number {
  return Math.floor(Math.random() * length);
}

/** Cycles through the servers, each from another region: failures correlate within a region. */
export class ServerRotation {
  readonly serverCount: number;
  readonly #regions: Server[][];
  #index = generateIndex(2 ** 30);

  constructor(servers: readonly Server[]) {
    const regionIndexes = [...new Set(servers.map((server) => server.region))];
    this.serverCount = servers.length;
    this.#regions = [];
    for (const region of regionIndexes) {
      // A random order spreads the voters of a lost region over all the others.
      const members = servers.filter((server) => server.region === region);
      this.#regions.splice(generateIndex(this.#regions.length + 1), 0, members);
    }
  }

  /**
   * Makes the next `runHedged` start after the server that answered last, and if possible outside
   * `avoidedRegion`.
   */
  skipServer(avoidedRegion?: number): void {
    this.#index += 1;
    if (this.#regions.length > 1 && this.#getServer(this.#index).region === avoidedRegion) {
      this.#index += 1;
    }
  }

  /**
   * Returns the first result of `request`, starting at the server that answered last.
   *
   * The next request starts after a hedge delay or, if one fails, after a
   * backoff. A hedge does not cancel a slow request, since the slow link may be the
   * client's own. The signal of every request but the returned one is aborted. Throws
   * UnreachableError once `signal` aborts.
   */
  async runHedged<T>(
    request: (server: Server, signal: AbortSignal) => Promise<T>,
    signal: AbortSignal,
  ): Promise<T> {
    const controllers = new Set<AbortController>();
    const requests: Promise<{ value: T; index: number; controller: AbortController }>[] = [];
    let failureCount = 0;
    let retryDelay = Promise.resolve();
    const finished = new AbortController();
    const abortRequests = () => {
      for (const controller of controllers) controller.abort();
    };
    signal.addEventListener("abort", abortRequests);
    try {
      const stopSignal = AbortSignal.any([signal, finished.signal]);
      while (requests.length < MAX_HEDGED_REQUESTS && !stopSignal.aborted) {
        const delayMs = HEDGE_DELAY_MS * HEDGE_DELAY_FACTOR ** requests.length;
        const startMs = performance.now();
        const index = this.#index++;
        const controller = new AbortController();
        controllers.add(controller);
        const pending = request(this.#getServer(index), controller.signal).then((value) => {
          finished.abort();
          return { value, index, controller };
        });
        requests.push(pending);
        const hedgeDelay = sleep(Math.min(delayMs, MAX_HEDGE_DELAY_MS), stopSignal);
        const failure = pending.catch(() => {
          if (stopSignal.aborted) return;
          const elapsedMs = performance.now() - startMs;
          retryDelay = sleep(
            computeBackoffMs(failureCount++, Math.random()) - elapsedMs,
            stopSignal,
          );
        });
        if (requests.length === MAX_HEDGED_REQUESTS) break;
        await Promise.race([failure, hedgeDelay]);
        await retryDelay;
      }
      const { value, index, controller } = await Promise.any(requests);
      this.#index = index;
      controllers.delete(controller);
      return value;
    } catch (error) {
      throw new UnreachableError("no server is available", { cause: error });
    } finally {
      signal.removeEventListener("abort", abortRequests);
      abortRequests();
    }
  }

  /** Advances the rotation. `markAnswered` returns it to `server`, so that no hedge skips one. */
  takeServer(): { server: Server; markAnswered: () => void } {
    const index = this.#index++;
    return { server: this.#getServer(index), markAnswered: () => (this.#index = index) };
  }

  /** Returns up to `count` distinct servers, spread over the regions. */
  listServers(count: number): Server[] {
    const servers = Array.from({ length: count }, (_, offset) =>
      this.#getServer(this.#index + offset),
    );
    return [...new Set(servers)];
  }

  #getServer(index: number): Server {
    const servers = getItem(this.#regions, index % this.#regions.length);
    return getItem(servers, Math.floor(index / this.#regions.length) % servers.length);
  }
}
