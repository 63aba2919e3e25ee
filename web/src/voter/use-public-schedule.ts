import { useEffect, useState } from "preact/hooks";
import { fetchFinalSnapshot, fetchLiveSnapshot } from "../status/snapshot.ts";
import { manifest } from "../ui/site.ts";
import type { Schedule } from "../worker/views.ts";

/**
 * Returns the schedule for a page without a code, and so without a voting connection.
 *
 * It asks the servers only if the device's clock is outside the manifest's period: that clock may
 * be wrong, or the officer may have extended the period.
 */
export function usePublicSchedule(): Schedule | undefined {
  const [schedule, setSchedule] = useState<Schedule>();
  const fetchSchedule = async () => {
    const snapshot = (await fetchFinalSnapshot()) ?? (await fetchLiveSnapshot());
    if (!snapshot) return;
    const period = snapshot.live ? snapshot.live.status.period : "closed";
    setSchedule({ period, closesAtS: snapshot.conduct.closes_at_s });
  };
  useEffect(() => {
    const nowS = Date.now() / 1000;
    if (nowS < manifest.opensAtS || nowS >= manifest.closesAtS) void fetchSchedule();
  }, []);
  return schedule;
}
