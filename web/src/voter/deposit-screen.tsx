import { useContext } from "preact/hooks";
import { DepositBlockers } from "../status/deposits-card.tsx";
import { Notice } from "../ui/layout.tsx";
import { translate } from "../ui/translation.ts";
import type { DepositView } from "../worker/views.ts";
import { Screen, SessionContext } from "./screen.tsx";

// A deposit is not saved, so its screens have no check mark and no green.
const BADGE = { tone: "neutral", icon: "clock" } as const;
const TEXT_KEYS = {
  own: "deposit.leave",
  other: "deposit.other",
  either: "deposit.earlier",
} as const;

/** A running cast whose deposit the ledger has recorded. The member may close the page. */
export function DepositScreen({ countedBallot, onFinish }: DepositView & { onFinish: () => void }) {
  const { canVoteAgain } = useContext(SessionContext);
  const title = translate(countedBallot === "own" ? "deposit.title" : "deposit.earlier.title");
  return (
    <Screen badge={BADGE} title={title}>
      <p>
        {translate(TEXT_KEYS[countedBallot])} {canVoteAgain && translate("deposit.repeat")}
      </p>
      <ReceiptNotice />
      <button onClick={onFinish}>{translate("receipt.finish")}</button>
    </Screen>
  );
}

interface PendingDepositScreenProps {
  onVoteAgain: () => void;
  onFinish: () => void;
}

/** A member without a running cast, whose deposit has no receipt yet. */
export function PendingDepositScreen({ onVoteAgain, onFinish }: PendingDepositScreenProps) {
  const { canVoteAgain, record } = useContext(SessionContext);
  const isFinal = record === "final_deposit";
  return (
    <Screen badge={BADGE} title={translate("deposit.pending.title")}>
      <p>{translate("deposit.pending.text")}</p>
      <ReceiptNotice />
      {canVoteAgain && (
        <>
          <p>{translate(isFinal ? "deposit.pending.repeat" : "deposit.pending.again")}</p>
          <button class={isFinal ? undefined : "primary"} onClick={onVoteAgain}>
            {translate("failure.vote_again")}
          </button>
        </>
      )}
      <button onClick={onFinish}>{translate("receipt.finish")}</button>
    </Screen>
  );
}

function ReceiptNotice() {
  const { deposits, isDepositPhaseOver } = useContext(SessionContext);
  if (isDepositPhaseOver) {
    return (
      <Notice tone="warning" icon="warning">
        {translate("deposit.ended")}
      </Notice>
    );
  }
  return (
    <Notice tone="neutral" icon="clock">
      <p>{translate("deposit.receipt")}</p>
      <div role="status">{deposits && <DepositBlockers deposits={deposits} />}</div>
    </Notice>
  );
}
