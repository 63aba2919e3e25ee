import { useContext, useLayoutEffect, useMemo, useState } from "preact/hooks";
import { getItem, zipArrays } from "../arrays.ts";
import { type Answers, isValidAnswer } from "../election/question.ts";
import { questions, soleQuestion } from "../ui/question.tsx";
import { translate } from "../ui/translation.ts";
import { useHeaderLinkGuard } from "./cast-hooks.ts";
import { suspendPointerEvents } from "./double-tap.ts";
import { getHeadingId, QuestionField } from "./question-field.tsx";
import { PLURAL_SUFFIX, ReviewScreen } from "./review-screen.tsx";
import { OtherCodeButton, Screen, SessionContext } from "./screen.tsx";
import { computeOptionOrder } from "./selection.ts";

const REVIEW_HISTORY_STATE = "review";

/** Lets the voter choose and review. The page holds the answers only while this is mounted. */
export function BallotScreen({
  onCast,
  onCancel,
}: {
  onCast: (answers: Answers) => void;
  onCancel: () => void;
}) {
  const memberTag = useContext(SessionContext).member?.tag ?? "";
  const optionOrders = useMemo(
    () => questions.map((question, index) => computeOptionOrder(question, `${memberTag}/${index}`)),
    [memberTag],
  );
  const [answers, setAnswers] = useState<Answers>(questions.map(() => []));
  const [isReviewRequested, setIsReviewRequested] = useState(false);
  const [isValidated, setIsValidated] = useState(false);
  // Each request is a new object, so that a repeated one moves the focus again.
  const [focusRequest, setFocusRequest] = useState<{ questionIndex: number } | null>(null);
  useLayoutEffect(() => {
    const followHistory = () => {
      setIsReviewRequested(history.state === REVIEW_HISTORY_STATE);
    };
    addEventListener("popstate", followHistory);
    return () => {
      removeEventListener("popstate", followHistory);
    };
  }, []);
  useHeaderLinkGuard();
  useLayoutEffect(() => {
    const heading =
      focusRequest && document.getElementById(getHeadingId(focusRequest.questionIndex));
    heading?.focus({ preventScroll: true });
    heading?.scrollIntoView();
  }, [focusRequest]);
  const incompleteIndexes = zipArrays(questions, answers).flatMap(([question, answer], index) =>
    isValidAnswer(question, answer) ? [] : [index],
  );
  if (isReviewRequested && incompleteIndexes.length === 0) {
    return (
      <ReviewScreen
        selections={zipArrays(optionOrders, answers).map(([order, answer]) =>
          order.filter((option) => answer.includes(option)),
        )}
        onCast={() => {
          suspendPointerEvents();
          onCast(answers);
        }}
        onChange={(questionIndex) => {
          setIsReviewRequested(false);
          if (questionIndex !== null) setFocusRequest({ questionIndex });
        }}
      />
    );
  }
  const submitAnswers = (event: Event) => {
    event.preventDefault();
    suspendPointerEvents();
    const [questionIndex] = incompleteIndexes;
    setIsValidated(questionIndex !== undefined);
    if (questionIndex !== undefined) {
      setFocusRequest({ questionIndex });
      return;
    }
    setIsReviewRequested(true);
    if (history.state !== REVIEW_HISTORY_STATE) history.pushState(REVIEW_HISTORY_STATE, "");
  };
  return (
    <Screen
      step={2}
      title={soleQuestion?.heading ?? translate("ballot.title")}
      titleLanguage={soleQuestion?.language}
    >
      {/* autocomplete="off" keeps the selection out of the browser's session history. */}
      <form autocomplete="off" onSubmit={submitAnswers}>
        {questions.map((question, questionIndex) => (
          <QuestionField
            key={questionIndex}
            {...{ question, questionIndex, isValidated }}
            optionOrder={getItem(optionOrders, questionIndex)}
            answer={getItem(answers, questionIndex)}
            onChange={(answer) => {
              setIsReviewRequested(false);
              setAnswers((items) =>
                items.map((item, index) => (index === questionIndex ? answer : item)),
              );
            }}
          />
        ))}
        {!soleQuestion && incompleteIndexes.length > 0 && (
          <p class={isValidated ? "error" : "hint"}>
            {translate("ballot.incomplete", {
              numbers: incompleteIndexes.map((index) => index + 1).join(", "),
            })}
          </p>
        )}
        <button class="primary">{translate(`ballot.submit${PLURAL_SUFFIX}`)}</button>
      </form>
      <OtherCodeButton onClick={onCancel} />
    </Screen>
  );
}
