import { useEffect } from "preact/hooks";
import type { Deposits } from "../client/api-types.ts";
import { isStatusCurrent } from "../status/schedule.ts";
import {
  fetchStatusSnapshot,
  getGraceEndS,
  isAwaitingOfficer,
  isExtensionRestorable,
  isRolledBack,
  type Snapshot,
} from "../status/snapshot.ts";
import { type SnapshotSource, useSnapshot } from "../status/use-snapshot.ts";
import type { Schedule, SessionState } from "../worker/views.ts";

// Nearly every cast ends sooner, and so costs the servers no second connection.
const SHORT_DELAY_MS = 10_000;
// The voting connection reports the schedule to an open ballot for longer than this.
const LONG_DELAY_MS = 600_000;

const SOURCE: SnapshotSource = {
  fetchLive: fetchStatusSnapshot,
  isFinal: ({ live }) => live?.status.phase === "closed" || live?.status.phase === "decrypted",
};

export interface PublicSchedule {
  graceEndS: number | null;
  /** Whether an extension may be missing, after a recovery or on servers without a quorum. */
  isCloseUnconfirmed: boolean;
  /** Set while no ballot can be saved after a recovery or a rollback. */
  recoveryAdvice?: "advice.recovery" | "advice.waived" | "advice.rollback";
  /** One server's unproven account of what the deposits wait for. */
  deposits?: Deposits | null | undefined;
}

/** Calls `onSchedule` with each schedule that the servers report. */
export function usePublicSchedule(
  state: SessionState,
  onSchedule: (schedule: Schedule) => void,
): PublicSchedule {
  const { snapshot } = useSnapshot(SOURCE, getInitialDelayMs(state));
  const status = snapshot?.live?.status;
  const isCloseReported = status?.period === "grace" || status?.period === "closed";
  const isRestorable = status !== undefined && isExtensionRestorable(status);
  const isOutdated = isCloseReported && (isRestorable || !isStatusCurrent(status));
  const isCloseUnconfirmed =
    isRestorable ||
    (isOutdated &&
      Math.max(status.closes_at_s, status.election_time_s) >= state.schedule.closesAtS);
  useEffect(() => {
    const schedule = snapshot && getSchedule(snapshot);
    // A server that has not caught up knows no extension.
    if (schedule?.period && !isOutdated) onSchedule(schedule);
  }, [snapshot]);
  const isGrace =
    status?.period === "grace" &&
    state.schedule.period === "grace" &&
    // The snapshot may be from the grace before an extension.
    status.closes_at_s >= state.schedule.closesAtS;
  const graceEndS =
    isGrace && !isOutdated && !status.is_officer_waived ? getGraceEndS(status) : null;
  const fields = { graceEndS, isCloseUnconfirmed, deposits: status?.deposits };
  if (status && isRolledBack(status)) return { ...fields, recoveryAdvice: "advice.rollback" };
  if (!status || !isAwaitingOfficer(status)) return fields;
  return { ...fields, recoveryAdvice: isRestorable ? "advice.recovery" : "advice.waived" };
}

/** Returns whether `view` follows the schedule. A queued device must not add to the overload. */
export function isScheduleShown(view: SessionState["view"]): boolean {
  if (view.kind === "failure" && view.reason === "cancelled") return false;
  return !("receipt" in view) && !(view.kind === "casting" && view.waitReason === "queued");
}

function getInitialDelayMs({ view, schedule }: SessionState): number | null {
  if (!isScheduleShown(view)) return null;
  if (view.kind === "code" || view.kind === "failure" || view.kind === "pending_deposit") return 0;
  return view.kind === "ballot" && schedule.period === "open" ? LONG_DELAY_MS : SHORT_DELAY_MS;
}

function getSchedule({ live, conduct }: Snapshot): Schedule {
  return { period: live ? live.status.period : "closed", closesAtS: conduct.closes_at_s };
}
