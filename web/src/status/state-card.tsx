import type { Status } from "../client/api-types.ts";
import { Notice, type Tone } from "../ui/layout.tsx";
import { QuestionDisclosure, summary } from "../ui/question.tsx";
import { manifest } from "../ui/site.ts";
import { formatDateTime, formatTime, translate } from "../ui/translation.ts";
import { FinalLinks } from "./record-links.tsx";
import type { SearchFailure } from "./server-search.ts";
import {
  type ElectionState,
  getElectionState,
  getGraceEndS,
  isAwaitingOfficer,
  isCurrent,
  isExtensionRestorable,
  isOnlineTotalFinal,
  isRolledBack,
  type Snapshot,
} from "./snapshot.ts";

type PageState = ElectionState | SearchFailure | "loading";

const STATE_TONES: Partial<Record<PageState, Tone>> = {
  unreachable: "warning",
  busy: "warning",
  unavailable: "warning",
  paused: "warning",
  unconfirmed: "warning",
  cancelled: "warning",
  open: "success",
};

interface StateCardProps {
  snapshot: Snapshot | undefined;
  failure: SearchFailure | undefined;
  isRetrying: boolean | undefined;
  onRetry: () => void;
}

export function StateCard({ snapshot, failure, isRetrying, onRetry }: StateCardProps) {
  const state = failure ?? (snapshot ? getElectionState(snapshot) : "loading");
  const advice = getAdvice(state, snapshot?.live?.status);
  const isStale = snapshot !== undefined && !isCurrent(snapshot);
  const status = snapshot?.live?.status;
  const isPeriodUnknown =
    failure !== undefined || isStale || (status && isExtensionRestorable(status));
  const period = {
    start: formatDateTime(manifest.opensAtS, "short"),
    end: formatDateTime(snapshot?.conduct.closes_at_s ?? manifest.closesAtS),
  };
  return (
    <section class="card full-width">
      <div class="summary">
        <p role="status" class={`state ${STATE_TONES[state] ?? "neutral"}`}>
          {translate(`status.${state}`)}
        </p>
        {state !== "loading" && state !== "cancelled" && (
          <p class="hint">
            {translate(isPeriodUnknown ? "status.period_unknown" : "status.period", period)}
          </p>
        )}
      </div>
      {advice && (
        <Notice tone="warning" icon={state === "grace" ? "clock" : "warning"}>
          {advice}
        </Notice>
      )}
      {snapshot?.cancellationReason && (
        <>
          <Notice tone="warning" icon="warning">
            {translate("cancellation.text")}
          </Notice>
          <p>
            {translate("cancellation.reason")} <bdi>{snapshot.cancellationReason}</bdi>
          </p>
          {snapshot.isPublished && (
            <div class="record">
              <FinalLinks />
            </div>
          )}
        </>
      )}
      {isStale && !failure && <p class="hint">{translate("status.stale_text")}</p>}
      {failure && (
        <button onClick={isRetrying ? undefined : onRetry} aria-disabled={isRetrying}>
          {translate(isRetrying ? "loading.text" : "failure.retry")}
        </button>
      )}
      <div>
        <h1 lang={summary.language}>{summary.excerpt}</h1>
        <QuestionDisclosure />
      </div>
    </section>
  );
}

/** Returns what a member should know or do. The blockers' own messages are for operators. */
function getAdvice(state: PageState, status: Status | undefined): string | null {
  if (state === "unreachable" || state === "busy") return translate(`status.${state}_text`);
  const names = status?.awaited_key_trustees?.join(", ");
  if (names && state !== "final") {
    const isCounting = status?.phase === "closed";
    return translate(isCounting ? "advice.result_trustees" : "advice.key_trustees", { names });
  }
  if (!status || state === "final" || state === "scheduled") return null;
  if (isRolledBack(status)) return translate("advice.rollback");
  const isBlocked = status.blocker_details.length > 0;
  switch (state) {
    case "unavailable":
    case "paused":
      if (status.is_officer_waived) return translate("advice.waived");
      return translate(isAwaitingOfficer(status) ? "advice.recovery" : "advice.outage");
    case "unconfirmed":
      return translate("advice.unconfirmed");
    case "preparing":
      return translate("advice.preparing");
    case "counting": {
      const trustees = status.deposits?.awaited_trustees.join(", ");
      if (trustees && status.has_quorum && !isOnlineTotalFinal(status)) {
        return translate("advice.result_trustees", { names: trustees });
      }
      if (status.paper?.status === "awaited") return translate("advice.paper");
      return isBlocked ? translate("advice.counting") : null;
    }
    case "grace":
      if (status.remaining_grace_s === 0) return null;
      return translate("advice.grace", { time: formatTime(getGraceEndS(status)) });
    default:
      if (isBlocked) return translate("advice.fault");
      return status.queued_device_count > 0 ? translate("advice.queue") : null;
  }
}
