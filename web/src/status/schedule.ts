/** The period that the voter page shows before a member has a verified status. */

import { fetchAgreedValue } from "../client/agreement.ts";
import type { Status } from "../client/api-types.ts";
import type { Manifest, Server } from "../election/manifest.ts";

const AGREEMENT_TIMEOUT_MS = 20_000;

interface ScheduleResponse {
  status: Pick<Status, "period" | "closes_at_s">;
}

/**
 * Returns `response` unless it says that a member cannot vote, or changes `confirmedClosesAtS`. It
 * is then replaced by a response of `request` on which enough servers agree. Throws
 * UnreachableError if there is none.
 */
export async function confirmSchedule<T extends ScheduleResponse>(
  manifest: Manifest,
  response: T,
  request: (server: Server, signal: AbortSignal) => Promise<T>,
  confirmedClosesAtS: number,
): Promise<T> {
  const { period, closes_at_s } = response.status;
  const isChanged = period !== null && closes_at_s !== confirmedClosesAtS;
  if (!isChanged && !needsAgreement(manifest, response)) return response;
  return fetchAgreedValue(manifest, request, getKey, AbortSignal.timeout(AGREEMENT_TIMEOUT_MS));
}

/** Before the opening time, the device's clock confirms the period. */
function needsAgreement(manifest: Manifest, { status }: ScheduleResponse): boolean {
  const [period, nowS] = [status.period, Date.now() / 1000];
  if (period === null) return false;
  if (status.closes_at_s < Math.max(manifest.closesAtS, nowS)) return true;
  return period === "before_opening" ? nowS >= manifest.opensAtS : period !== "open";
}

function getKey({ status }: ScheduleResponse): string {
  return JSON.stringify([status.period, status.closes_at_s]);
}
