/** The period that the voter page shows before a member has a verified status. */

import { fetchAgreedValue } from "../client/agreement.ts";
import type { Status } from "../client/api-types.ts";
import type { Manifest, Server } from "../election/manifest.ts";

const AGREEMENT_TIMEOUT_MS = 20_000;

interface ScheduleResponse {
  status: Pick<Status, "period" | "closes_at_s" | "has_quorum" | "phase">;
}

/** Returns false if the server may lack ballots or an extension that others have. */
export function isStatusCurrent({ has_quorum, phase }: ScheduleResponse["status"]): boolean {
  return has_quorum || phase === "closed" || phase === "decrypted";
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
  const requestCurrent = async (server: Server, signal: AbortSignal) => {
    const other = await request(server, signal);
    // Servers that are cut off together agree on an outdated schedule.
    const isOutranked = isStatusCurrent(response.status) || other.status.closes_at_s < closes_at_s;
    if (isOutranked && !isStatusCurrent(other.status)) {
      throw new Error(`server ${server.name} has no quorum`);
    }
    return other;
  };
  return fetchAgreedValue(
    manifest,
    requestCurrent,
    getKey,
    AbortSignal.timeout(AGREEMENT_TIMEOUT_MS),
  );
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
