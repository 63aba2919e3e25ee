import { useContext } from "preact/hooks";
import { DepositBlockers } from "../status/deposits-card.tsx";
import { Notice } from "../ui/layout.tsx";
import { translate } from "../ui/translation.ts";
import type { DepositView } from "../worker/views.ts";
import { Screen, SessionContext } from "./screen.tsx";

// A deposit is not saved, so its screens have no check mark and no green.
const BADGE = { tone: "neutral", icon: "clock" } as const;

/** A running cast whose deposit the ledger has recorded. The member may close the page. */
export function DepositScreen({
  mayBeSuperseded,
  onFinish,
}: DepositView & { onFinish: () => void }) {
  const title = translate(mayBeSuperseded ? "deposit.earlier.title" : "deposit.title");
  return (
    <Screen badge={BADGE} title={title}>
      <p>
        {translate(mayBeSuperseded ? "deposit.earlier" : "deposit.leave")}{" "}
        {translate("deposit.text")}
      </p>
      <ReceiptNotice />
      <button onClick={onFinish}>{translate("receipt.finish")}</button>
    </Screen>
  );
}

interface PendingDepositScreenProps {
  /** Undefined if the member can cast no further ballot. */
  onVoteAgain: (() => void) | undefined;
  onFinish: () => void;
}

/** A member without a running cast, whose deposit has no receipt yet. */
export function PendingDepositScreen({ onVoteAgain, onFinish }: PendingDepositScreenProps) {
  return (
    <Screen badge={BADGE} title={translate("deposit.pending.title")}>
      <p>{translate("deposit.pending.text")}</p>
      <ReceiptNotice />
      {onVoteAgain && (
        <>
          <p>{translate("deposit.pending.again")}</p>
          <button class="primary" onClick={onVoteAgain}>
            {translate("failure.vote_again")}
          </button>
        </>
      )}
      <button onClick={onFinish}>{translate("receipt.finish")}</button>
    </Screen>
  );
}

function ReceiptNotice() {
  const { deposits } = useContext(SessionContext);
  return (
    <Notice tone="neutral" icon="clock">
      <p>{translate("deposit.receipt")}</p>
      <div role="status">{deposits && <DepositBlockers deposits={deposits} />}</div>
    </Notice>
  );
}
