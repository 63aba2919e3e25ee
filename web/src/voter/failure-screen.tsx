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
  too_late: "too_late",
  revoked: "revoked",
  dropped: "dropped",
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
  isExposed?: boolean | undefined;
  onRetry?: () => void;
  onCancel?: () => void;
}

export function FailureScreen({ reason, isExposed, onRetry, onCancel }: FailureScreenProps) {
  const { period, closesAtS } = useContext(SessionContext).schedule;
  const group = MESSAGE_GROUPS[reason];
  const isVoteAgain = ["no_receipt", "too_few_voters", "exposed", "dropped"].includes(group);
  const isOver = group === "closed" || group === "ended" || group === "too_late";
  const icon = isOver || group === "not_open" ? "clock" : "warning";
  const time = formatDateTime(group === "not_open" ? manifest.opensAtS : closesAtS);
  const title = translate(`failure.${isOver ? "closed" : group}.title`);
  const isLate = group === "too_few_voters" && (period === "grace" || period === "closed");
  const isFinal = group === "revoked" || (group === "dropped" && period === "closed");
  const textKey =
    group === "storage" ? "failure.storage.unknown" : (`failure.${group}.text` as const);
  return (
    <Screen badge={{ tone: "warning", icon }} title={title}>
      <p>
        {translate(isLate ? "failure.too_few_voters.grace" : textKey, {
          time,
          reason,
        })}
      </p>
      {group === "ended" && manifest.trustees.length > 0 && (
        <p>{translate("failure.ended.deposit")}</p>
      )}
      {isExposed && <p>{translate("failure.too_few_voters.companions")}</p>}
      {isOver ? (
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
