import { useContext, useLayoutEffect, useState } from "preact/hooks";
import { Fact, Notice } from "../ui/layout.tsx";
import { QuestionDetails, questionHeading } from "../ui/question.tsx";
import { manifest } from "../ui/site.ts";
import { formatDateTime, translate } from "../ui/translation.ts";
import { OtherCodeButton, QuestionFact, Screen, SessionContext } from "./screen.tsx";

const REVIEW_HISTORY_STATE = "review";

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
  useLayoutEffect(() => {
    const followHistory = () => {
      setIsSubmitted(history.state === REVIEW_HISTORY_STATE);
    };
    addEventListener("popstate", followHistory);
    return () => {
      removeEventListener("popstate", followHistory);
    };
  }, []);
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
    if (choice !== null && history.state !== REVIEW_HISTORY_STATE) {
      history.pushState(REVIEW_HISTORY_STATE, "");
    }
  };
  const selectOption = (index: number) => {
    setIsSubmitted(false);
    setChoice(index);
  };
  return (
    <Screen step={2} title={questionHeading}>
      <GraceNotice />
      <QuestionDetails />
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
      <OtherCodeButton onClick={onCancel} />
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
      <GraceNotice />
      <dl class="panel">
        <QuestionFact />
        <Fact label={translate("review.choice")}>
          <strong class="choice">{manifest.options[choice]}</strong>
        </Fact>
      </dl>
      <Notice tone="warning" icon="clock">
        {translate("review.notice")}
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

function GraceNotice() {
  const { period, closesAtS } = useContext(SessionContext).schedule;
  return period === "grace" ? (
    <Notice tone="warning" icon="clock">
      {translate("ballot.grace", { time: formatDateTime(closesAtS) })}
    </Notice>
  ) : null;
}
