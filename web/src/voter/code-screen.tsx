import { useContext, useRef, useState } from "preact/hooks";
import { Notice, RECEIPT_CHECK_FRAGMENT } from "../ui/layout.tsx";
import { QuestionDisclosure, summary } from "../ui/question.tsx";
import { translate } from "../ui/translation.ts";
import type { SessionView } from "../worker/views.ts";
import { CheckScreen, type CheckScreenProps } from "./check-screen.tsx";
import { Screen, SessionContext } from "./screen.tsx";

interface CodeFormProps {
  initialCode: string;
  defect: Extract<SessionView, { kind: "code" }>["defect"];
  wasSuperseded: boolean;
  onSubmit: (code: string) => void;
}

/** The screens without a member: the code's form, and the check of a receipt file. */
export function CodeScreen({
  checkReceipt,
  ...formProps
}: CodeFormProps & Pick<CheckScreenProps, "checkReceipt">) {
  const context = useContext(SessionContext);
  const [isChecking, setIsChecking] = useState(location.hash === RECEIPT_CHECK_FRAGMENT);
  const toggleCheck = () => {
    // The fragment would reopen the check whenever the code's form returns.
    history.replaceState(null, "", location.pathname + location.search);
    setIsChecking(!isChecking);
  };
  return (
    <SessionContext.Provider value={{ ...context, member: null }}>
      {isChecking ? (
        <CheckScreen checkReceipt={checkReceipt} onBack={toggleCheck} />
      ) : (
        <CodeForm {...formProps} onCheckReceipt={toggleCheck} />
      )}
    </SessionContext.Provider>
  );
}

function CodeForm(props: CodeFormProps & { onCheckReceipt: () => void }) {
  const { initialCode, defect, wasSuperseded, onSubmit, onCheckReceipt } = props;
  const [code, setCode] = useState(initialCode);
  const input = useRef<HTMLInputElement>(null);
  const submitCode = (event: Event) => {
    event.preventDefault();
    input.current?.focus();
    onSubmit(code);
  };
  return (
    <Screen step={1} title={translate("code.title")}>
      {wasSuperseded && (
        <Notice tone="neutral" icon="lock">
          {translate("code.superseded")}
        </Notice>
      )}
      <div class="panel">
        <p class="question" lang={summary.language}>
          {summary.excerpt}
        </p>
        <QuestionDisclosure />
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
