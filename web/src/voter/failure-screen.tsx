import { useContext } from "preact/hooks";
import { manifest } from "../ui/site.ts";
import { formatDateTime, translate } from "../ui/translation.ts";
import type { PageFailure } from "../worker/views.ts";
import { OtherCodeButton, Screen, SessionContext } from "./screen.tsx";

const MESSAGE_GROUPS = {
  no_receipt: "no_receipt",
  too_few_voters: "too_few_voters",
  not_open: "not_open",
  closed: "closed",
  ended: "ended",
  ended_unknown: "ended_unknown",
  revoked: "revoked",
  revoked_unknown: "revoked_unknown",
  exposed: "exposed",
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
  const { period, closesAtS } = useContext(SessionContext).schedule;
  const group = MESSAGE_GROUPS[reason];
  const isVoteAgain = group === "no_receipt" || group === "too_few_voters" || group === "exposed";
  const isOver = group === "closed" || group === "ended";
  const icon = isOver || group === "not_open" ? "clock" : "warning";
  const time = formatDateTime(group === "not_open" ? manifest.opensAtS : closesAtS);
  const title = translate(`failure.${isOver ? "closed" : group}.title`);
  const selectText = () => {
    if (group === "too_few_voters" && (period === "grace" || period === "closed"))
      return "failure.too_few_voters.grace";
    if (group === "ended" && period === "grace") return "failure.ended.grace";
    return `failure.${group}.text` as const;
  };
  const isRevoked = group === "revoked" || group === "revoked_unknown";
  return (
    <Screen badge={{ tone: "warning", icon }} title={title}>
      <p>{translate(selectText(), { time, reason })}</p>
      {isOver ? (
        <a class="button primary" href={`status.html${location.search}`}>
          {translate("failure.view_status")}
        </a>
      ) : (
        onRetry &&
        !isRevoked && (
          <button class="primary" onClick={onRetry}>
            {translate(isVoteAgain ? "failure.vote_again" : "failure.retry")}
          </button>
        )
      )}
      {onCancel && <OtherCodeButton onClick={onCancel} />}
    </Screen>
  );
}
