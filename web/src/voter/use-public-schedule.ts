import { useEffect, useState } from "preact/hooks";
import type { Deposits, Status } from "../client/api-types.ts";
import { isStatusCurrent } from "../status/schedule.ts";
import {
  fetchStatusSnapshot,
  getGraceEndS,
  isAwaitingOfficer,
  isExtensionRestorable,
  isOnlineTotalFinal,
  isRolledBack,
  type Snapshot,
} from "../status/snapshot.ts";
import { type SnapshotSource, useSnapshot } from "../status/use-snapshot.ts";
import type { Schedule, SessionState } from "../worker/views.ts";
import type { Interruption } from "./screen-state.ts";

// Nearly every cast ends sooner, and so costs the servers no second connection.
const SHORT_DELAY_MS = 10_000;
// Most members have left their receipt by then.
const RECEIPT_DELAY_MS = 30_000;
// The voting connection reports the schedule to an open ballot for longer than this.
const LONG_DELAY_MS = 600_000;

const SOURCE: SnapshotSource = {
  fetchLive: fetchStatusSnapshot,
  isFinal: ({ live }) => live?.status.phase === "decrypted",
};

export interface PublicSchedule {
  graceEndS: number | null;
  /** Whether an extension may be missing, after a recovery or on servers without a quorum. */
  isCloseUnconfirmed: boolean;
  /** Whether enough servers, or the final files, show a cancellation. */
  isCancelled: boolean;
  interruption: Interruption | null;
  /** One server's unproven account of what the deposits wait for. */
  deposits?: Deposits | null | undefined;
  /** One server's unproven statement that no further deposit can be counted. */
  isDepositPhaseOver: boolean;
  /** Whether the result has, or will have, no paper ballot. */
  isPaperUncounted: boolean;
}

/** Calls `onSchedule` with each schedule that the servers report. */
export function usePublicSchedule(
  state: SessionState,
  onSchedule: (schedule: Schedule) => void,
): PublicSchedule {
  // A notice of an interruption must not outlast it by a long delay.
  const [maxDelayMs, setMaxDelayMs] = useState(Infinity);
  const delayMs = getInitialDelayMs(state);
  const { snapshot, failure } = useSnapshot(SOURCE, delayMs && Math.min(delayMs, maxDelayMs));
  const status = snapshot?.live?.status;
  const isCancelled = Boolean(snapshot?.cancellationReason);
  const isCloseReported = status?.period === "grace" || status?.period === "closed";
  const isRestorable = status !== undefined && isExtensionRestorable(status);
  const isOutdated = isCloseReported && (isRestorable || !isStatusCurrent(status));
  const isAnswerOverdue = state.view.kind === "ballot" || state.view.kind === "casting";
  const isCloseUnconfirmed =
    isRestorable ||
    // No gateway has answered, so the time is still that of the manifest.
    (state.schedule.period === null && (isAnswerOverdue || failure !== undefined)) ||
    (isOutdated &&
      Math.max(status.closes_at_s, status.election_time_s) >= state.schedule.closesAtS);
  useEffect(() => {
    const schedule = snapshot && !isCancelled ? getSchedule(snapshot) : null;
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
  const reported = failure === "unreachable" ? failure : getInterruption(status);
  const interruption = delayMs === null ? null : reported;
  useEffect(() => {
    setMaxDelayMs(interruption ? SHORT_DELAY_MS : Infinity);
  }, [interruption]);
  const paperStatus = snapshot?.conduct.paper?.status;
  return {
    graceEndS,
    isCloseUnconfirmed,
    isCancelled,
    interruption,
    deposits: status?.deposits,
    isDepositPhaseOver: status ? isOnlineTotalFinal(status) : snapshot !== undefined,
    isPaperUncounted: paperStatus === "waived" || paperStatus === "too_few",
  };
}

function getInterruption(status: Status | undefined): Interruption | null {
  if (!status) return null;
  if (isRolledBack(status)) return "rollback";
  if (isAwaitingOfficer(status)) return isExtensionRestorable(status) ? "recovery" : "waived";
  return isStatusCurrent(status) ? null : "outage";
}

/** Returns whether `view` follows the schedule. A queued device must not add to the overload. */
export function isScheduleShown(view: SessionState["view"]): boolean {
  if (view.kind === "failure" && view.reason === "cancelled") return false;
  return !("receipt" in view) && !(view.kind === "casting" && view.waitReason === "queued");
}

function getInitialDelayMs({ view, schedule }: SessionState): number | null {
  if ("receipt" in view) return RECEIPT_DELAY_MS;
  if (!isScheduleShown(view)) return null;
  if (view.kind === "code" || view.kind === "failure" || view.kind === "pending_deposit") return 0;
  return view.kind === "ballot" && schedule.period === "open" ? LONG_DELAY_MS : SHORT_DELAY_MS;
}

function getSchedule({ live, conduct }: Snapshot): Schedule {
  return { period: live ? live.status.period : "closed", closesAtS: conduct.closes_at_s };
}
