import type { Status } from "../client/api-types.ts";
import { Notice, type Tone } from "../ui/layout.tsx";
import { QuestionDisclosure, questionExcerpt } from "../ui/question.tsx";
import { manifest } from "../ui/site.ts";
import { formatDateTime, formatTime, translate } from "../ui/translation.ts";
import { type ElectionState, getElectionState, type Snapshot } from "./snapshot.ts";

type PageState = ElectionState | "loading" | "unreachable";

const STATE_TONES: Partial<Record<PageState, Tone>> = {
  unreachable: "warning",
  unavailable: "warning",
  paused: "warning",
  open: "success",
};

interface StateCardProps {
  snapshot: Snapshot | undefined;
  isUnreachable: boolean;
}

export function StateCard({ snapshot, isUnreachable }: StateCardProps) {
  const state = isUnreachable ? "unreachable" : snapshot ? getElectionState(snapshot) : "loading";
  const advice = getAdvice(state, snapshot?.live?.status);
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
        <p class="hint">{translate("status.period", period)}</p>
      </div>
      {advice && (
        <Notice tone="warning" icon={state === "grace" ? "clock" : "warning"}>
          {advice}
        </Notice>
      )}
      <div>
        <h1>{questionExcerpt}</h1>
        <QuestionDisclosure />
      </div>
    </section>
  );
}

/** Returns what a member should know or do. The blockers' own messages are for operators. */
function getAdvice(state: PageState, status: Status | undefined): string | null {
  if (state === "unreachable") return translate("status.unreachable_text");
  if (!status || state === "final" || state === "scheduled") return null;
  const isBlocked = status.blocker_details.length > 0;
  switch (state) {
    case "unavailable":
    case "paused":
      return translate("advice.outage");
    case "preparing":
      return translate("advice.preparing");
    case "counting":
      return isBlocked ? translate("advice.counting") : null;
    case "grace":
      return translate("advice.grace", {
        time: formatTime(status.time_s + (status.remaining_grace_s ?? 0)),
      });
    default:
      if (isBlocked) return translate("advice.fault");
      return status.queued_device_count > 0 ? translate("advice.queue") : null;
  }
}
