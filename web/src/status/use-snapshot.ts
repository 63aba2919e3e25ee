import { useEffect, useState } from "preact/hooks";
import type { Status } from "../client/api-types.ts";
import { sleep } from "../client/timers.ts";
import { manifest } from "../ui/site.ts";
import type { SearchFailure } from "./server-search.ts";
import { fetchFinalSnapshot, type Snapshot } from "./snapshot.ts";

const MIN_INTERVAL_S = 5;
const MAX_INTERVAL_S = 600;
// A request to a dead server costs it nothing, whereas a busy server needs relief.
const MAX_BACKOFF_S: Record<SearchFailure, number> = { unreachable: 10, busy: 120 };
const JITTER_FRACTION = 0.25;
// A snapshot from before a sleep is shown as stale unless the next one arrives within this time.
const OVERDUE_TIMEOUT_MS = 2000;
const CLOCK_CHECK_INTERVAL_MS = 1000;

export interface SnapshotSource {
  fetchLive: (onProvisional?: (snapshot: Snapshot) => void) => Promise<Snapshot | SearchFailure>;
  /** Whether later snapshots would show nothing new. */
  isFinal: (snapshot: Snapshot) => boolean;
}

interface PollState {
  /** The latest snapshot, which is stale if `failure` is set. */
  snapshot?: Snapshot;
  failure?: SearchFailure;
  isRetrying?: boolean;
}

/** Polls `source` while the page is visible, from `initialDelayMs` on, or never if that is null. */
export function useSnapshot(source: SnapshotSource, initialDelayMs: number | null = 0) {
  const [state, setState] = useState<PollState>({});
  const [retryCount, setRetryCount] = useState(0);
  const retryPoll = () => {
    setState((oldState) => ({ ...oldState, isRetrying: true }));
    setRetryCount((count) => count + 1);
  };
  useEffect(() => {
    if (initialDelayMs === null) return;
    const controller = new AbortController();
    const { signal } = controller;
    void pollSnapshots(source, initialDelayMs, signal, (result) => {
      if (signal.aborted) return;
      if (typeof result !== "string") setState({ snapshot: result });
      else setState((oldState) => ({ ...oldState, failure: result, isRetrying: false }));
    });
    addEventListener("online", retryPoll, { signal });
    return () => {
      controller.abort();
    };
  }, [initialDelayMs, retryCount]);
  return { ...state, retryPoll };
}

async function pollSnapshots(
  { fetchLive, isFinal }: SnapshotSource,
  initialDelayMs: number,
  signal: AbortSignal,
  onResult: (result: Snapshot | SearchFailure) => void,
): Promise<void> {
  let [delayMs, failureCount, isLive, mayBeFinal] = [initialDelayMs, 0, false, true];
  for (;;) {
    const isOverdue = await waitUntilDue(delayMs, signal);
    if (signal.aborted) return;
    // The search takes far longer to fail.
    const staleTimer: ReturnType<typeof setTimeout> | undefined =
      isLive && isOverdue ? setTimeout(onResult, OVERDUE_TIMEOUT_MS, "unreachable") : undefined;
    // A server that still answers may never learn the result, which the final files then have.
    const result: Snapshot | SearchFailure =
      (mayBeFinal ? await fetchFinalSnapshot() : null) ??
      (await fetchLive(isLive ? undefined : onResult));
    clearTimeout(staleTimer);
    onResult(result);
    isLive = typeof result !== "string";
    mayBeFinal = typeof result === "string" || !isVotingConfirmed(result);
    let intervalS;
    if (typeof result === "string") {
      intervalS = Math.min(MIN_INTERVAL_S * 2 ** failureCount++, MAX_BACKOFF_S[result]);
    } else if (result.live && !isFinal(result)) {
      intervalS = computeIntervalS(result.live.status);
      failureCount = 0;
    } else {
      return;
    }
    delayMs = 1000 * intervalS * (1 + JITTER_FRACTION * Math.random());
  }
}

/** Returns whether a quorum and the device's clock agree that the closing time has not passed. */
function isVotingConfirmed({ live }: Snapshot): boolean {
  const isBeforeClose = live?.status.period === "open" || live?.status.period === "before_opening";
  return isBeforeClose && live.status.has_quorum && Date.now() < 1000 * manifest.closesAtS;
}

/** Returns the interval that the server asks for, or the time until the period changes. */
function computeIntervalS(status: Status): number {
  const periodEndsInS = {
    before_opening: manifest.opensAtS - status.election_time_s,
    open: status.closes_at_s - status.election_time_s,
    grace: status.remaining_grace_s ?? 0,
    closed: 0,
  }[status.period ?? "closed"];
  const limitS = periodEndsInS > 0 ? periodEndsInS : Infinity;
  return Math.max(Math.min(status.refresh_after_s, limitS, MAX_INTERVAL_S), MIN_INTERVAL_S);
}

/** Waits `delayMs` and for a visible page. Returns whether that took much longer, as in a sleep. */
async function waitUntilDue(delayMs: number, signal: AbortSignal): Promise<boolean> {
  const dueAtMs = Date.now() + delayMs;
  const controller = new AbortController();
  // A sleep can stop timers.
  const timer = setInterval(() => {
    if (Date.now() >= dueAtMs) controller.abort();
  }, CLOCK_CHECK_INTERVAL_MS);
  await sleep(delayMs, AbortSignal.any([signal, controller.signal]));
  clearInterval(timer);
  await waitUntilVisible();
  return Date.now() - dueAtMs > 1000 * MIN_INTERVAL_S;
}

async function waitUntilVisible(): Promise<void> {
  while (document.hidden) {
    await new Promise((resolve) => {
      document.addEventListener("visibilitychange", resolve, { once: true });
    });
  }
}
