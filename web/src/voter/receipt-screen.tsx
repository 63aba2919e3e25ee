import { Digest, Fact, Notice } from "../ui/layout.tsx";
import { Message } from "../ui/message.tsx";
import { siteUrl } from "../ui/site.ts";
import { formatDateTime, translate } from "../ui/translation.ts";
import type { OutcomeView, ReceiptView } from "../worker/views.ts";
import { QuestionFact, Screen } from "./screen.tsx";

const MESSAGE_KEYS = {
  saved: ["saved.title", "saved.text"],
  other_ballot: ["already_voted.title", "already_voted.other_ballot"],
  already_voted: ["already_voted.title", "already_voted.unknown_ballot"],
  unchecked: ["unchecked.title", "unchecked.text"],
} as const;

export function ReceiptScreen({
  receipt,
  onFinish,
  ...view
}: OutcomeView & { onFinish: () => void }) {
  const kind = view.isUnchecked ? "unchecked" : view.kind;
  const [title, text] = MESSAGE_KEYS[kind];
  const badge =
    kind === "saved"
      ? ({ tone: "success", icon: "check" } as const)
      : ({ tone: "neutral", icon: "ballot" } as const);
  return (
    <Screen badge={badge} title={translate(title)}>
      <p>{translate(text)}</p>
      <ReceiptFacts receipt={receipt} />
      <div class="print-only">
        <p>{translate("receipt.verified", { time: formatDateTime(receipt.verifiedAtS) })}</p>
        <p>
          <Message id="receipt.instructions" values={{ url: siteUrl }} />
        </p>
      </div>
      <div class="actions">
        <a
          class="button primary"
          download="receipt.json"
          href={`data:application/json,${encodeURIComponent(receipt.fileContent)}`}
        >
          {translate("receipt.save")}
        </a>
        <button
          onClick={() => {
            print();
          }}
        >
          {translate("receipt.print")}
        </button>
      </div>
      <Notice tone="neutral" icon="lock">
        {translate("receipt.privacy")}
      </Notice>
      <button onClick={onFinish}>{translate("receipt.finish")}</button>
    </Screen>
  );
}

export function ReceiptFacts({ receipt }: { receipt: ReceiptView }) {
  return (
    <dl class="panel receipt">
      <QuestionFact />
      <Fact label={translate("receipt.voter")}>{receipt.voterIndex}</Fact>
      <Fact label={translate("receipt.entry")}>{receipt.ledgerIndex}</Fact>
      <Fact label={translate("receipt.group_size")}>{receipt.ballotCount}</Fact>
      <Fact label={translate("receipt.fingerprint")}>
        <Digest value={receipt.fingerprint} />
      </Fact>
    </dl>
  );
}
