/** Server selection, backoff and hedged requests, as in `ruvera.client.failover`. */

import { getItem } from "../arrays.ts";
import type { Server } from "../election/manifest.ts";
import { sleep } from "./timers.ts";

const HEDGE_DELAY_MS = 1000;
const HEDGE_DELAY_FACTOR = 2.5;
const MAX_HEDGE_DELAY_MS = 5000;
const MAX_HEDGED_REQUESTS = 8;
const IMMEDIATE_RETRY_COUNT = 3;
const INITIAL_BACKOFF_MS = 250;
const MAX_BACKOFF_MS = 3000;
const MAX_OVERLOAD_BACKOFF_MS = 20_000;

/** Every server that was tried failed to answer. */
export class UnreachableError extends Error {}

function generateIndex(length: number): number {
  return Math.floor(Math.random() * length);
}

/** Cycles through the servers, each from another region: failures correlate within a region. */
export class ServerRotation {
  readonly #regions: Server[][];
  #index = generateIndex(2 ** 30);

  constructor(servers: readonly Server[]) {
    const regionIndexes = [...new Set(servers.map((server) => server.region))];
    this.#regions = [];
    for (const region of regionIndexes) {
      // A random order spreads the voters of a lost region over all the others.
      const members = servers.filter((server) => server.region === region);
      this.#regions.splice(generateIndex(this.#regions.length + 1), 0, members);
    }
  }

  /** Makes the next `runHedged` start at the server after the one that answered last. */
  skipServer(): void {
    this.#index += 1;
  }

  /**
   * Returns the first result of `request`, starting at the server that answered last.
   *
   * The next request starts after a failure and its backoff, or after a hedge delay. A hedge does
   * not cancel a slow request, since the slow link may be the client's own. The signal of every
   * request but the returned one is aborted. Throws UnreachableError once `signal` aborts.
   */
  async runHedged<T>(
    request: (server: Server, signal: AbortSignal) => Promise<T>,
    signal: AbortSignal,
  ): Promise<T> {
    const controllers = new Set<AbortController>();
    const requests: Promise<{ value: T; index: number; controller: AbortController }>[] = [];
    const backoff = new Backoff();
    const finished = new AbortController();
    const abortRequests = () => {
      for (const controller of controllers) controller.abort();
    };
    signal.addEventListener("abort", abortRequests);
    try {
      const stopSignal = AbortSignal.any([signal, finished.signal]);
      while (requests.length < MAX_HEDGED_REQUESTS && !stopSignal.aborted) {
        const delayMs = HEDGE_DELAY_MS * HEDGE_DELAY_FACTOR ** requests.length;
        const index = this.#index++;
        const controller = new AbortController();
        controllers.add(controller);
        const pending = request(this.#getServer(index), controller.signal).then((value) => {
          finished.abort();
          return { value, index, controller };
        });
        requests.push(pending);
        const hedgeDelay = sleep(Math.min(delayMs, MAX_HEDGE_DELAY_MS), stopSignal);
        // A browser cannot tell an overloaded server's reset from any other failure.
        const retryDelay = pending.catch(() => sleep(backoff.recordFailure(0), stopSignal));
        if (requests.length < MAX_HEDGED_REQUESTS) await Promise.race([retryDelay, hedgeDelay]);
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

  #getServer(index: number): Server {
    const servers = getItem(this.#regions, index % this.#regions.length);
    return getItem(servers, Math.floor(index / this.#regions.length) % servers.length);
  }
}

/** Jittered exponential delays between the connections of one cast. */
export class Backoff {
  #failureCount = 0;
  #overloadCount = 0;

  reset(): void {
    this.#failureCount = this.#overloadCount = 0;
  }

  /** Returns the delay before the next connection, at least the server's `retryAfterMs`. */
  recordFailure(retryAfterMs: number): number {
    const exponent = this.#failureCount++ - IMMEDIATE_RETRY_COUNT;
    let delayMs = exponent < 0 ? 0 : Math.min(INITIAL_BACKOFF_MS * 2 ** exponent, MAX_BACKOFF_MS);
    if (retryAfterMs > 0) {
      const overloadDelayMs = retryAfterMs * 2 ** this.#overloadCount++;
      delayMs = Math.max(delayMs, retryAfterMs, Math.min(overloadDelayMs, MAX_OVERLOAD_BACKOFF_MS));
    }
    return delayMs * (1 + Math.random());
  }
}
