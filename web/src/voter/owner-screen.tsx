import { useRef, useState } from "preact/hooks";
import { listCodeTokens } from "../election/credentials.ts";
import { translate } from "../ui/translation.ts";
import { Screen } from "./screen.tsx";

interface OwnerScreenProps {
  codeSuffix: string;
  onConfirm: () => void;
  onDeny: () => void;
}

/** Asks whose code the page holds. `codeSuffix` is hidden, so that nobody confirms by mistake. */
export function OwnerScreen({ codeSuffix, onConfirm, onDeny }: OwnerScreenProps) {
  const input = useRef<HTMLInputElement>(null);
  const [isMismatch, setIsMismatch] = useState(false);
  const submitSuffix = (event: Event) => {
    event.preventDefault();
    const characters = listCodeTokens(input.current?.value ?? "").join("");
    if (characters.endsWith(codeSuffix)) onConfirm();
    else setIsMismatch(true);
  };
  return (
    <Screen badge={{ tone: "neutral", icon: "lock" }} title={translate("owner.title")}>
      <p>{translate("owner.prompt")}</p>
      <form onSubmit={submitSuffix}>
        <div class="field">
          <label for="suffix">{translate("owner.label")}</label>
          <input
            id="suffix"
            ref={input}
            type="text"
            dir="ltr"
            autocomplete="off"
            autocorrect="off"
            autocapitalize="characters"
            spellcheck={false}
            aria-describedby="suffix-error"
            aria-invalid={isMismatch}
          />
          <p id="suffix-error" class="error" role="alert">
            {isMismatch && translate("owner.error")}
          </p>
        </div>
        <button class="primary">{translate("owner.submit")}</button>
      </form>
      <button onClick={onDeny}>{translate("owner.deny")}</button>
    </Screen>
  );
}
