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
  let [delayMs, failureCount, isLive] = [initialDelayMs, 0, false];
  for (;;) {
    await sleep(delayMs, signal);
    await waitUntilVisible();
    if (signal.aborted) return;
    const result: Snapshot | SearchFailure = isLive
      ? await fetchLive()
      : ((await fetchFinalSnapshot()) ?? (await fetchLive(onResult)));
    onResult(result);
    isLive = typeof result !== "string";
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

async function waitUntilVisible(): Promise<void> {
  while (document.hidden) {
    await new Promise((resolve) => {
      document.addEventListener("visibilitychange", resolve, { once: true });
    });
  }
}
