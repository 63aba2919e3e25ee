/** When a device starts its next connection. `ruvera.client.retry_policy` explains the policy. */

import { getItem } from "../arrays.ts";

export const HEDGE_DELAY_FACTOR = 2.5;
// With the first attempt, these reach each of four regions.
const IMMEDIATE_RETRY_COUNT = 3;
const INITIAL_BACKOFF_MS = 500;
// `MAX_BACKOFF_S` of `ruvera.protocol.frames`.
export const MAX_BACKOFF_MS = 5000;
const RETRY_AFTER_JITTER = 0.2;
// Each is multiplied by a random factor from 0.5 to 1.5, and the last one repeats.
const UNANSWERED_DELAYS_MS = [0, 4000, 12_000, 36_000, 60_000];
const MAX_SWEEP_SIZE = 20;
// A sweep takes at most a minute.
const SWEEP_INTERVAL_MS = 60_000 / MAX_SWEEP_SIZE;

/** Returns the delay that follows `failureCount` earlier failures. `jitter` is from 0 to 1. */
export function computeBackoffMs(failureCount: number, jitter: number): number {
  const exponent = failureCount - IMMEDIATE_RETRY_COUNT;
  const limitMs = exponent < 0 ? 0 : Math.min(INITIAL_BACKOFF_MS * 2 ** exponent, MAX_BACKOFF_MS);
  return (limitMs * (1 + jitter)) / 2;
}

/** The delays between the connections of one cast. */
export class RetryPolicy {
  #failureCount = 0;
  #unansweredCount = 0;
  #hedgeCount = 0;
  readonly #sweepHedgeCount: number;

  /** `getRemainingMs` returns how long a connection can still save the ballot. */
  constructor(
    serverCount: number,
    private readonly firstHedgeDelayMs: number,
    private readonly getRemainingMs: () => number,
  ) {
    this.#sweepHedgeCount = Math.min(serverCount, MAX_SWEEP_SIZE) - 1;
  }

  /** Forgets every failure, since the cast has started, or a gateway has admitted it. */
  recordProgress(): void {
    this.#failureCount = this.#unansweredCount = this.#hedgeCount = 0;
  }

  /** Refunds one attempt for each other region, which may be down instead of overloaded. */
  recordConnection(): void {
    this.#unansweredCount = Math.max(this.#unansweredCount - IMMEDIATE_RETRY_COUNT, 0);
    this.#hedgeCount = 0;
  }

  /** Returns the delay after leaving a gateway, or after an attempt that reached no server. */
  recordFailure(retryAfterMs = 0): number {
    const jitter = Math.random();
    const backoffMs = computeBackoffMs(this.#failureCount++, jitter);
    return Math.max(backoffMs, retryAfterMs * (1 + RETRY_AFTER_JITTER * jitter));
  }

  /** Returns the delay from the start of an attempt that was reset or has timed out. */
  recordUnansweredFailure(): number {
    const delayMs = Math.max(this.recordFailure(), this.#computeBudgetDelayMs());
    this.#countUnanswered();
    return delayMs;
  }

  /** Returns the delay from the start of an attempt that stays pending. */
  computeHedgeDelayMs(): number {
    if (this.#hedgeCount >= this.#sweepHedgeCount) {
      return Math.max(this.#computeBudgetDelayMs(), SWEEP_INTERVAL_MS);
    }
    const delayMs = this.firstHedgeDelayMs * HEDGE_DELAY_FACTOR ** this.#hedgeCount;
    return Math.min(delayMs, SWEEP_INTERVAL_MS);
  }

  /** Records that the latest attempt is still pending when the next one starts. */
  recordHedge(): void {
    if (this.#hedgeCount++ >= this.#sweepHedgeCount) this.#countUnanswered();
  }

  #countUnanswered(): void {
    this.#unansweredCount = Math.min(this.#unansweredCount + 1, UNANSWERED_DELAYS_MS.length - 1);
  }

  /** The limit leaves two thirds of the remaining time to a device that an outage delayed. */
  #computeBudgetDelayMs(): number {
    const delayMs = getItem(UNANSWERED_DELAYS_MS, this.#unansweredCount) * (0.5 + Math.random());
    return Math.min(delayMs, Math.max(this.getRemainingMs() / 3, MAX_BACKOFF_MS));
  }
}
