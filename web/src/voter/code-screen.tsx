import { useRef, useState } from "preact/hooks";
import { Notice } from "../ui/layout.tsx";
import { questionHeading } from "../ui/question.tsx";
import { manifest } from "../ui/site.ts";
import { formatDateTime, translate } from "../ui/translation.ts";
import type { SessionView } from "../worker/views.ts";
import { Screen } from "./screen.tsx";

interface CodeScreenProps {
  initialCode: string;
  defect: Extract<SessionView, { kind: "code" }>["defect"];
  onSubmit: (code: string) => void;
  onCheckReceipt: () => void;
}

export function CodeScreen({ initialCode, defect, onSubmit, onCheckReceipt }: CodeScreenProps) {
  const [code, setCode] = useState(initialCode);
  const input = useRef<HTMLInputElement>(null);
  const submitCode = (event: Event) => {
    event.preventDefault();
    input.current?.focus();
    onSubmit(code);
  };
  return (
    <Screen step={1} title={translate("code.title")}>
      <div class="panel">
        <p class="question">{questionHeading}</p>
        <p class="hint">
          {translate("site.closing_time", { time: formatDateTime(manifest.closesAtS) })}
        </p>
      </div>
      <form onSubmit={submitCode}>
        <div class="field">
          <label for="code">{translate("code.label")}</label>
          <p id="code-hint" class="hint">
            {translate("code.hint")}
          </p>
          {/* Without a name or a spell check, the browser never sends this value anywhere. */}
          <input
            id="code"
            ref={input}
            type="text"
            dir="ltr"
            value={code}
            autocomplete="off"
            autocorrect="off"
            autocapitalize="characters"
            spellcheck={false}
            aria-describedby="code-hint code-error"
            aria-invalid={defect !== undefined}
            onInput={(event) => {
              setCode(event.currentTarget.value);
            }}
          />
          <p id="code-error" class="error" role="alert">
            {defect && translate(`code.error.${defect}`)}
          </p>
        </div>
        <button class="primary">{translate("code.submit")}</button>
      </form>
      <Notice tone="neutral" icon="lock">
        {translate("code.privacy")}
      </Notice>
      <p class="hint">
        {translate("code.receipt_hint")}{" "}
        <button class="link" onClick={onCheckReceipt}>
          {translate("check.title")}
        </button>
      </p>
    </Screen>
  );
}
