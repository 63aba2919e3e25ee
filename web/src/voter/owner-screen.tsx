import { Message } from "../ui/message.tsx";
import { translate } from "../ui/translation.ts";
import { Screen } from "./screen.tsx";

interface OwnerScreenProps {
  codeSuffix: string;
  onConfirm: () => void;
  onDeny: () => void;
}

/** Asks whose code the page holds. Neither button is primary, so that neither is a default. */
export function OwnerScreen({ codeSuffix, onConfirm, onDeny }: OwnerScreenProps) {
  return (
    <Screen badge={{ tone: "neutral", icon: "lock" }} title={translate("owner.title")}>
      <p>{translate("owner.text")}</p>
      <p class="panel code-ending" dir="ltr">
        …-{codeSuffix}
      </p>
      <div class="actions">
        <button onClick={onConfirm}>
          <Message id="owner.confirm" values={{ suffix: codeSuffix }} />
        </button>
        <button onClick={onDeny}>{translate("owner.deny")}</button>
      </div>
    </Screen>
  );
}
