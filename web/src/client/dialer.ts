/** A device's attempts to reach any gateway, as in `ruvera.client.dialer`. */

import type { Server } from "../election/manifest.ts";
import type { Connection } from "./connection.ts";
import type { ServerRotation } from "./failover.ts";
import type { RetryPolicy } from "./retry-policy.ts";

const CONNECT_TIMEOUT_MS = 20_000;

/** A slow attempt is not cancelled by the next one, since the slow link may be the device's. */
export class Dialer {
  #shortenDelay?: () => void;

  constructor(
    private readonly rotation: ServerRotation,
    private readonly policy: RetryPolicy,
    private readonly openConnection: (server: Server, signal: AbortSignal) => Promise<Connection>,
  ) {}

  /** Gives the cast its own budget, and ends the delay that earlier failures caused. */
  startCast(): void {
    this.policy.recordProgress();
    this.#shortenDelay?.();
  }

  /** Passes the first connection that a server accepts to `onConnection`, unless `signal` aborts. */
  connect(signal: AbortSignal, onConnection: (connection: Connection) => void): void {
    const { rotation, policy } = this;
    const attempts = new Set<AbortController>();
    let latest: AbortController | null = null;
    let timer: ReturnType<typeof setTimeout> | undefined;
    let startMs = 0;
    let dueMs = 0;

    const scheduleAttempt = (timeMs: number) => {
      clearTimeout(timer);
      dueMs = timeMs;
      if (dueMs <= performance.now()) startAttempt();
      else timer = setTimeout(startAttempt, dueMs - performance.now());
    };
    const shortenDelay = () => {
      scheduleAttempt(Math.min(dueMs, startMs + policy.computeHedgeDelayMs()));
    };
    const stopAttempts = () => {
      clearTimeout(timer);
      if (this.#shortenDelay === shortenDelay) this.#shortenDelay = undefined;
      for (const attempt of attempts) attempt.abort();
      attempts.clear();
    };
    const startAttempt = () => {
      if (latest && attempts.has(latest)) policy.recordHedge();
      const attempt = (latest = new AbortController());
      attempts.add(attempt);
      startMs = performance.now();
      scheduleAttempt(startMs + policy.computeHedgeDelayMs());
      const timeout = setTimeout(() => {
        attempt.abort();
      }, CONNECT_TIMEOUT_MS);
      const { server, markAnswered } = rotation.takeServer();
      this.openConnection(server, attempt.signal).then(
        (connection) => {
          clearTimeout(timeout);
          if (!attempts.delete(attempt)) {
            connection.close();
            return;
          }
          stopAttempts();
          markAnswered();
          policy.recordConnection();
          onConnection(connection);
        },
        () => {
          clearTimeout(timeout);
          // Only the latest attempt sets the time, since each earlier one has had its successor.
          if (!attempts.delete(attempt) || attempt !== latest) return;
          // A browser does not say whether a server has reset the connection, or none listens.
          scheduleAttempt(
            startMs +
              (navigator.onLine ? policy.recordUnansweredFailure() : policy.recordFailure()),
          );
        },
      );
    };

    signal.addEventListener("abort", stopAttempts);
    this.#shortenDelay = shortenDelay;
    startAttempt();
  }
}
