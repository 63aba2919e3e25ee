import { useRef, useState } from "preact/hooks";
import { Notice } from "../ui/layout.tsx";
import { translate } from "../ui/translation.ts";
import type { ReceiptCheck } from "../worker/receipt-check.ts";
import { ReceiptFacts } from "./receipt-screen.tsx";
import { Screen } from "./screen.tsx";

export interface CheckScreenProps {
  checkReceipt: (file: File) => Promise<ReceiptCheck | undefined>;
  onBack: () => void;
}

export function CheckScreen({ checkReceipt, onBack }: CheckScreenProps) {
  const [check, setCheck] = useState<ReceiptCheck & { fileName: string }>();
  const [isChecking, setIsChecking] = useState(false);
  const latestFile = useRef<File>(null);
  const checkSelection = async (input: HTMLInputElement) => {
    const file = input.files?.[0];
    if (!file) return;
    // A browser reports no change if the same path is selected again, even with new content.
    input.value = "";
    latestFile.current = file;
    setCheck(undefined);
    setIsChecking(true);
    const newCheck = await checkReceipt(file);
    if (newCheck && latestFile.current === file) setCheck({ ...newCheck, fileName: file.name });
  };
  const isCounted = check?.verdict === "counted";
  return (
    <Screen title={translate("check.title")}>
      <p>{translate("check.text")}</p>
      <p>{translate("check.ownership")}</p>
      <div class="field">
        <input
          id="receipt"
          class="visually-hidden"
          type="file"
          accept=".json,application/json"
          onChange={(event) => void checkSelection(event.currentTarget)}
        />
        <label for="receipt" class="button primary">
          {translate("check.label")}
        </label>
        <div role="status">
          {isChecking && !check && <p class="hint">{translate("loading.text")}</p>}
          {check && (
            <Notice tone={isCounted ? "success" : "warning"} icon={isCounted ? "check" : "warning"}>
              <strong dir="auto">{check.fileName}</strong>
              <p>{translate(`check.${check.verdict}`)}</p>
            </Notice>
          )}
        </div>
      </div>
      {check && "receipt" in check && <ReceiptFacts receipt={check.receipt} />}
      <button onClick={onBack}>{translate("check.back")}</button>
    </Screen>
  );
}
