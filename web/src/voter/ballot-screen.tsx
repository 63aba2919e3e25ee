import { useState } from "preact/hooks";
import { Fact, Notice } from "../ui/layout.tsx";
import { QuestionDetails, questionHeading } from "../ui/question.tsx";
import { manifest } from "../ui/site.ts";
import { formatDateTime, translate } from "../ui/translation.ts";
import { Screen } from "./screen.tsx";

/** Lets the voter choose and review. The page holds the choice only while this is mounted. */
export function BallotScreen({
  onCast,
  onCancel,
}: {
  onCast: (choice: number) => void;
  onCancel: () => void;
}) {
  const [choice, setChoice] = useState<number | null>(null);
  const [isSubmitted, setIsSubmitted] = useState(false);
  if (isSubmitted && choice !== null) {
    return (
      <ReviewScreen
        choice={choice}
        onCast={() => {
          onCast(choice);
        }}
        onChange={() => {
          setIsSubmitted(false);
        }}
      />
    );
  }
  const submitChoice = (event: Event) => {
    event.preventDefault();
    setIsSubmitted(true);
  };
  const selectOption = (index: number) => {
    setIsSubmitted(false);
    setChoice(index);
  };
  return (
    <Screen step={2} title={questionHeading}>
      <QuestionDetails />
      <ScheduleNotice />
      {/* autocomplete="off" keeps the selection out of the browser's session history. */}
      <form autocomplete="off" onSubmit={submitChoice}>
        <fieldset aria-describedby="title">
          <legend class="hint">{translate("ballot.instruction")}</legend>
          {manifest.options.map((option, index) => (
            <label key={index} class="option">
              <input
                type="radio"
                name="option"
                autocomplete="off"
                checked={choice === index}
                onChange={() => {
                  selectOption(index);
                }}
              />
              <bdi>{option}</bdi>
            </label>
          ))}
          <p class="error" role="alert">
            {isSubmitted && translate("ballot.error")}
          </p>
        </fieldset>
        <button class="primary">{translate("ballot.submit")}</button>
      </form>
      <button class="link" onClick={onCancel}>
        {translate("site.other_code")}
      </button>
    </Screen>
  );
}

function ReviewScreen({
  choice,
  onCast,
  onChange,
}: {
  choice: number;
  onCast: () => void;
  onChange: () => void;
}) {
  const castOnSingleClick = (event: MouseEvent) => {
    // The second click of a double click on the previous screen's button can hit this one.
    if (event.detail < 2) onCast();
  };
  return (
    <Screen step={3} title={translate("review.title")}>
      <dl class="panel">
        <Fact label={translate("site.question")}>{manifest.question}</Fact>
        <Fact label={translate("review.choice")}>
          <strong class="choice">{manifest.options[choice]}</strong>
        </Fact>
      </dl>
      <Notice tone="warning" icon="clock">
        {translate("review.warning")}
      </Notice>
      <div class="actions">
        <button class="primary" onClick={castOnSingleClick}>
          {translate("review.submit")}
        </button>
        <button onClick={onChange}>{translate("review.change")}</button>
      </div>
    </Screen>
  );
}

/** Only a warning: the device's clock may be wrong, so the servers decide. */
function ScheduleNotice() {
  const nowS = Date.now() / 1000;
  if (manifest.opensAtS <= nowS && nowS < manifest.closesAtS) return null;
  const message =
    nowS < manifest.opensAtS
      ? translate("ballot.early", { time: formatDateTime(manifest.opensAtS) })
      : translate("ballot.late", { time: formatDateTime(manifest.closesAtS) });
  return (
    <Notice tone="warning" icon="clock">
      {message}
    </Notice>
  );
}
