/** A connection to one gateway at a time, with failover, as in `ruvera.client.gateway_link`. */

import type { Server } from "../election/manifest.ts";
import { CONNECT_ROUND_TRIP_COUNT, Connection } from "./connection.ts";
import { Dialer } from "./dialer.ts";
import type { ServerRotation } from "./failover.ts";
import { RetryPolicy } from "./retry-policy.ts";

// As in Python, a connection is hedged after 0.5 s for each of its round trips.
const CONNECT_HEDGE_DELAY_MS = 500 * CONNECT_ROUND_TRIP_COUNT;
// The next connection's handshakes add three round trips. See journal/decisions/gateway-failover.md.
const FRAME_SLACK_MS = 150;
const MAX_FRAME_SLACK_MS = 12_000;
// Slower devices set the p99 when a gateway is paused. They are 7% of all, so they can afford a
// spare handshake at each cast, and give an immediate answer no slack.
const SLOW_ROUND_TRIP_MS = 250;
// Heartbeats prove nothing, so a cast without progress for this long changes its gateway.
const PROGRESS_TIMEOUT_MS = 45_000;
// An honest gateway proves a deposit within 3 s, or 4 s while a region fails.
// During an outage, it may hold a cast for 10 s before it sends a retry-after.
const MIN_PROGRESS_TIMEOUT_MS = 12_000;
// Under overload, each change costs a handshake.
const QUEUED_PROGRESS_TIMEOUT_MS = 200_000;
const QUEUED_TIMEOUT_FACTOR = 3;
// Open pages outnumber casts twentyfold. When a region fails, their handshakes must not come first.
const MAX_IDLE_RECONNECT_DELAY_MS = 2000;
// The range after a busy gateway. It begins after the casts' failover, and a cast ends the wait.
const BUSY_IDLE_RECONNECT_DELAYS_MS = [3000, 20_000] as const;

/** Returns a timeout with which a stalling gateway uses up only a third of a short grace. */
export function computeProgressTimeoutMs(graceS: number, hasDepositProof: boolean): number {
  if (hasDepositProof) return PROGRESS_TIMEOUT_MS;
  return Math.min(PROGRESS_TIMEOUT_MS, Math.max(MIN_PROGRESS_TIMEOUT_MS, (1000 * graceS) / 3));
}

/** Returns a timeout with which a false queue uses up only a third of `remainingMs`. */
export function computeQueuedTimeoutMs(remainingMs: number, progressTimeoutMs: number): number {
  return Math.max(progressTimeoutMs, Math.min(QUEUED_PROGRESS_TIMEOUT_MS, remainingMs / 3));
}

/**
 * When a frame is overdue, the link connects to the next server, and changes to it only if the
 * frame has still not arrived. A false suspicion thus costs a handshake and no progress.
 */
export class GatewayLink {
  readonly retryPolicy: RetryPolicy;
  connection: Connection | null = null;
  isClosed = false;
  isGatewayBusy = false;
  progressTimeoutMs = PROGRESS_TIMEOUT_MS;
  queuedTimeoutMs = QUEUED_PROGRESS_TIMEOUT_MS;
  /** The time of `performance.now` until which a proven overload replaces that timeout. */
  provenUntilMs = -Infinity;
  readonly #dialer: Dialer;
  #nextConnection: Connection | null = null;
  #connecting: AbortController | null = null;
  #connectTimer: ReturnType<typeof setTimeout> | undefined;
  #frameSlackMs = FRAME_SLACK_MS;
  #isTimeoutRoutine = false;
  /** Replace the first servers of the rotation, in the next connect and in the running one. */
  #preferredServers: (Server | undefined)[] = [];
  #plannedServers: (Server | undefined)[] = [];
  #lastRegion?: number;
  #wasReferred = false;
  #isConnectReferred = false;
  #wasQueued = false;
  readonly #queueingServers = new Set<string>();
  #progressMs = Infinity;
  #isInterrupted = false;
  #notifyReceiver?: () => void;

  /** Starts to connect. `getFirstFrame` returns the frame for each upgrade request, if any. */
  constructor(
    private readonly rotation: ServerRotation,
    getFirstFrame: () => Uint8Array | null,
    getRemainingMs: () => number,
  ) {
    this.retryPolicy = new RetryPolicy(
      rotation.serverCount,
      CONNECT_HEDGE_DELAY_MS,
      getRemainingMs,
    );
    this.#dialer = new Dialer(rotation, this.retryPolicy, (server, signal) =>
      Connection.open(this.#plannedServers.shift() ?? server, signal, getFirstFrame()),
    );
    this.#connect();
  }

  /** Restarts the timeout for the next step on this gateway, or stops it if `isIdle`. */
  recordProgress(isIdle = false): void {
    this.#progressMs = isIdle ? Infinity : performance.now();
    this.#wasQueued = false;
  }

  /** Starts a failover unless the gateway sends a frame within `delayMs`. */
  expectFrame(delayMs: number, isQueued = false): void {
    this.#wasQueued ||= isQueued;
    // A gateway that another has named may be that one's accomplice.
    if (isQueued && this.connection && !this.#wasReferred) {
      this.#queueingServers.add(this.connection.server.name);
    }
    const roundTripMs = this.connection?.roundTripMs ?? 0;
    // On a slow link, even an immediate answer takes longer than the slack.
    this.#isTimeoutRoutine = delayMs === 0 && roundTripMs > FRAME_SLACK_MS;
    const slackMs = delayMs === 0 && roundTripMs > SLOW_ROUND_TRIP_MS ? 0 : this.#frameSlackMs;
    this.#scheduleConnect(Math.min(delayMs + slackMs, this.#getTimeUntilStallMs()));
  }

  /** Makes `receive` return, and forgets the delays that earlier failures caused. */
  interrupt(): void {
    this.#dialer.startCast();
    this.recordProgress();
    this.#frameSlackMs = FRAME_SLACK_MS;
    this.#isInterrupted = true;
    if (!this.connection) this.#scheduleConnect(0);
    this.#notifyReceiver?.();
  }

  /**
   * Returns the next frame, or null after `timeoutMs`, `interrupt`, `close` or a change of
   * `connection`.
   */
  async receive(timeoutMs: number | null = null): Promise<Uint8Array | null> {
    const { connection } = this;
    const isPending = !connection || (connection.isOpen && connection.frames.length === 0);
    if (isPending && !this.#nextConnection && !this.#isInterrupted && !this.isClosed) {
      let timer: ReturnType<typeof setTimeout> | undefined;
      await new Promise<void>((resolve) => {
        this.#notifyReceiver = resolve;
        if (timeoutMs !== null) timer = setTimeout(resolve, timeoutMs);
      });
      clearTimeout(timer);
    }
    this.#isInterrupted = false;
    if (this.isClosed) return null;
    const isStalled = this.#getTimeUntilStallMs() === 0;
    const frame = isStalled && this.#nextConnection ? undefined : connection?.frames.shift();
    if (frame) {
      if (isStalled) this.#connectToNextServer();
      else this.#cancelConnect();
    } else if (this.#nextConnection) {
      [this.connection, this.#nextConnection] = [this.#nextConnection, connection];
      this.#lastRegion = this.connection.server.region;
      this.#wasReferred = this.#isConnectReferred;
      this.#cancelConnect();
      this.recordProgress();
    } else if (connection && !connection.isOpen) {
      this.disconnect();
    }
    return frame ?? null;
  }

  /**
   * Leaves the gateway, and connects to the next after the backoff or `retryAfterMs`. An idle link
   * also waits for a random time, unless its gateway has named the next server.
   */
  disconnect(retryAfterMs = 0, nextServer?: Server): void {
    // Otherwise malicious gateways could keep referring the device to each other.
    const isReferral = nextServer && !this.#wasReferred;
    // If neither it nor the next server answers, the device may reach only this gateway.
    this.#preferredServers = isReferral ? [nextServer, undefined, this.connection?.server] : [];
    let delayMs = this.retryPolicy.recordFailure(retryAfterMs);
    if (this.connection && this.#progressMs === Infinity && this.#preferredServers.length === 0) {
      const [minMs, maxMs] = this.isGatewayBusy
        ? BUSY_IDLE_RECONNECT_DELAYS_MS
        : [0, MAX_IDLE_RECONNECT_DELAY_MS];
      delayMs = Math.max(delayMs, minMs + Math.random() * (maxMs - minMs));
    }
    this.connection?.close();
    this.connection = null;
    this.#scheduleConnect(delayMs);
  }

  close(): void {
    this.isClosed = true;
    this.disconnect();
    this.#cancelConnect();
    this.#notifyReceiver?.();
  }

  #scheduleConnect(delayMs: number): void {
    clearTimeout(this.#connectTimer);
    this.#connectTimer = setTimeout(() => {
      if (this.#connecting || this.isClosed) return;
      const isLate = !this.#isTimeoutRoutine && this.#getTimeUntilStallMs() > FRAME_SLACK_MS;
      // With low bandwidth, a fixed slack would interrupt the same frame forever.
      if (this.connection && isLate)
        this.#frameSlackMs = Math.min(2 * this.#frameSlackMs, MAX_FRAME_SLACK_MS);
      this.#connectToNextServer();
    }, delayMs);
  }

  #getTimeUntilStallMs(): number {
    // Each further gateway that states a queue makes a real overload more likely.
    const factor = QUEUED_TIMEOUT_FACTOR ** Math.max(this.#queueingServers.size - 1, 0);
    const queuedTimeoutMs = Math.min(factor * this.queuedTimeoutMs, QUEUED_PROGRESS_TIMEOUT_MS);
    const timeoutMs = this.#wasQueued ? queuedTimeoutMs : this.progressTimeoutMs;
    const provenUntilMs = this.#wasQueued ? this.provenUntilMs : 0;
    return Math.max(0, Math.max(this.#progressMs + timeoutMs, provenUntilMs) - performance.now());
  }

  #connectToNextServer(): void {
    if (this.#connecting) return;
    this.#isConnectReferred = this.#preferredServers.length > 0;
    [this.#plannedServers, this.#preferredServers] = [this.#preferredServers, []];
    // Abandoned failovers advance the rotation too, and may have brought it back to that region.
    this.rotation.skipServer(this.#lastRegion);
    this.#connect();
  }

  #connect(): void {
    this.#connecting = new AbortController();
    this.#dialer.connect(this.#connecting.signal, (connection) => {
      connection.onActivity = () => this.#notifyReceiver?.();
      this.#nextConnection = connection;
      connection.onActivity();
    });
  }

  #cancelConnect(): void {
    clearTimeout(this.#connectTimer);
    this.#connecting?.abort();
    this.#nextConnection?.close();
    this.#connecting = this.#nextConnection = null;
  }
}
