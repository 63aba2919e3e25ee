import { useContext } from "preact/hooks";
import { manifest } from "../ui/site.ts";
import { formatDateTime, translate } from "../ui/translation.ts";
import type { PageFailure } from "../worker/views.ts";
import { OtherCodeButton, Screen, SessionContext } from "./screen.tsx";

const MESSAGE_GROUPS = {
  no_receipt: "no_receipt",
  not_open: "not_open",
  closed: "closed",
  ended: "ended",
  too_late: "too_late",
  revoked: "revoked",
  postal: "postal",
  postal_closed: "postal_closed",
  cancelled: "cancelled",
  dropped: "dropped",
  storage: "storage",
  unsupported: "unsupported",
  internal: "internal",
  // The page has built the ballot itself, so the voter can fix none of these.
  invalid_ballot: "internal",
  wrong_election: "internal",
  unsupported_version: "internal",
  malformed_frame: "internal",
} as const satisfies Record<PageFailure, string>;

interface FailureScreenProps {
  reason: PageFailure;
  onRetry?: () => void;
  onCancel?: () => void;
}

export function FailureScreen({ reason, onRetry, onCancel }: FailureScreenProps) {
  const { schedule, canVoteAgain, isPaperUncounted } = useContext(SessionContext);
  const group = MESSAGE_GROUPS[reason];
  const isVoteAgain = group === "no_receipt" || group === "dropped";
  const isOver =
    group === "closed" || group === "ended" || group === "too_late" || group === "postal_closed";
  const icon = isOver || group === "not_open" ? "clock" : "warning";
  const time = formatDateTime(group === "not_open" ? manifest.opensAtS : schedule.closesAtS);
  const title = translate(`failure.${isOver ? "closed" : group}.title`);
  const isFinal = group === "revoked" || group === "postal" || (isVoteAgain && !canVoteAgain);
  const isUncounted = group === "postal_closed" && isPaperUncounted;
  const textKey =
    group === "storage" ? "failure.storage.unknown" : (`failure.${group}.text` as const);
  return (
    <Screen badge={{ tone: "warning", icon }} title={title}>
      <p>
        {translate(isUncounted ? "failure.postal_closed.uncounted" : textKey, { time, reason })}
      </p>
      {group === "ended" && <p>{translate("failure.ended.deposit")}</p>}
      {isOver || group === "cancelled" ? (
        <a class="button primary" href={`status.html${location.search}`}>
          {translate("failure.view_status")}
        </a>
      ) : (
        onRetry &&
        !isFinal && (
          <button class="primary" onClick={onRetry}>
            {translate(isVoteAgain ? "failure.vote_again" : "failure.retry")}
          </button>
        )
      )}
      {onCancel && <OtherCodeButton onClick={onCancel} />}
    </Screen>
  );
}
