import { sleep } from "../client/timers.ts";
import { fetchFinalSnapshot, fetchLiveSnapshot, type Snapshot } from "./snapshot.ts";

const MIN_INTERVAL_S = 5;
const MAX_INTERVAL_S = 600;
const MAX_BACKOFF_S = 120;
const JITTER_FRACTION = 0.25;

/** Calls `onSnapshot` after each poll, while the page is visible and until there is a result. */
export async function pollSnapshots(
  onSnapshot: (snapshot: Snapshot | null) => void,
): Promise<void> {
  let snapshot: Snapshot | null = null;
  let failureCount = 0;
  for (;;) {
    await waitUntilVisible();
    snapshot = snapshot
      ? await fetchLiveSnapshot()
      : ((await fetchFinalSnapshot()) ?? (await fetchLiveSnapshot(onSnapshot)));
    onSnapshot(snapshot);
    if (snapshot?.result) return;
    failureCount = snapshot ? 0 : failureCount + 1;
    const intervalS = snapshot?.live
      ? Math.min(Math.max(snapshot.live.status.refresh_after_s, MIN_INTERVAL_S), MAX_INTERVAL_S)
      : Math.min(MIN_INTERVAL_S * 2 ** (failureCount - 1), MAX_BACKOFF_S);
    await sleep(1000 * intervalS * (1 + JITTER_FRACTION * Math.random()));
  }
}

async function waitUntilVisible(): Promise<void> {
  while (document.hidden) {
    await new Promise((resolve) => {
      document.addEventListener("visibilitychange", resolve, { once: true });
    });
  }
}
