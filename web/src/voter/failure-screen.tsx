import { manifest } from "../ui/site.ts";
import { formatDateTime, translate } from "../ui/translation.ts";
import type { PageFailure } from "../worker/views.ts";
import { Screen } from "./screen.tsx";

const MESSAGE_GROUPS = {
  no_receipt: "no_receipt",
  too_few_voters: "too_few_voters",
  not_open: "not_open",
  closed: "closed",
  unreachable: "unreachable",
  storage: "storage",
  unsupported: "unsupported",
  internal: "internal",
  // The page has checked the code and built the ballot itself, so the voter can fix none of these.
  wrong_code: "internal",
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
  const group = MESSAGE_GROUPS[reason];
  const isVoteAgain = group === "no_receipt" || group === "too_few_voters";
  const icon = group === "closed" || group === "not_open" ? "clock" : "warning";
  const time = formatDateTime(group === "closed" ? manifest.closesAtS : manifest.opensAtS);
  return (
    <Screen badge={{ tone: "warning", icon }} title={translate(`failure.${group}.title`)}>
      <p>{translate(`failure.${group}.text`, { time, reason })}</p>
      {group === "closed" ? (
        <a class="button primary" href={`status.html${location.search}`}>
          {translate("failure.view_status")}
        </a>
      ) : (
        onRetry && (
          <button class="primary" onClick={onRetry}>
            {translate(isVoteAgain ? "failure.vote_again" : "failure.retry")}
          </button>
        )
      )}
      {onCancel && (
        <button class="link" onClick={onCancel}>
          {translate("site.other_code")}
        </button>
      )}
    </Screen>
  );
}
