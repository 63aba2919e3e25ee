import { useState } from "preact/hooks";
import { Digest, Fact, Notice } from "../ui/layout.tsx";
import { manifest } from "../ui/site.ts";
import { translate } from "../ui/translation.ts";
import type { ReceiptView } from "../worker/views.ts";
import { Screen } from "./screen.tsx";

// A receipt with the signatures of 1,000 servers has about 95 KB.
const MAX_RECEIPT_BYTES = 1024 * 1024;

interface ReceiptScreenProps {
  outcome: "saved" | "already_voted";
  receipt: ReceiptView;
  onFinish: () => void;
}

export function ReceiptScreen({ outcome, receipt, onFinish }: ReceiptScreenProps) {
  const badge =
    outcome === "saved"
      ? ({ tone: "success", icon: "check" } as const)
      : ({ tone: "neutral", icon: "ballot" } as const);
  return (
    <Screen badge={badge} title={translate(`${outcome}.title`)}>
      <p>{translate(`${outcome}.text`)}</p>
      <ReceiptFacts receipt={receipt} />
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
      <button class="link" onClick={onFinish}>
        {translate("receipt.finish")}
      </button>
    </Screen>
  );
}

function ReceiptFacts({ receipt }: { receipt: ReceiptView }) {
  return (
    <dl class="panel receipt">
      <Fact label={translate("site.question")}>{manifest.question}</Fact>
      <Fact label={translate("receipt.voter")}>{receipt.voterIndex}</Fact>
      <Fact label={translate("receipt.entry")}>{receipt.ledgerIndex}</Fact>
      <Fact label={translate("receipt.group_size")}>{receipt.ballotCount}</Fact>
      <Fact label={translate("receipt.fingerprint")}>
        <Digest value={receipt.fingerprint} />
      </Fact>
    </dl>
  );
}

interface CheckScreenProps {
  checkReceipt: (text: string) => Promise<ReceiptView | null>;
  onBack: () => void;
}

export function CheckScreen({ checkReceipt, onBack }: CheckScreenProps) {
  const [receipt, setReceipt] = useState<ReceiptView | null>();
  const checkFile = async (file: File | undefined) => {
    setReceipt(undefined);
    if (!file) return;
    const isTooLarge = file.size > MAX_RECEIPT_BYTES;
    setReceipt(isTooLarge ? null : await file.text().then(checkReceipt, () => null));
  };
  return (
    <Screen title={translate("check.title")}>
      <p>{translate("check.text")}</p>
      <div class="field">
        <label for="receipt">{translate("check.label")}</label>
        <input
          id="receipt"
          type="file"
          accept=".json,application/json"
          onChange={(event) => void checkFile(event.currentTarget.files?.[0])}
        />
        <div role="status">
          {receipt === null && (
            <Notice tone="warning" icon="warning">
              {translate("check.invalid")}
            </Notice>
          )}
          {receipt && (
            <Notice tone="success" icon="check">
              {translate("check.valid")}
            </Notice>
          )}
        </div>
      </div>
      {receipt && <ReceiptFacts receipt={receipt} />}
      <button onClick={onBack}>{translate("check.back")}</button>
    </Screen>
  );
}
