import { useLayoutEffect, useState } from "preact/hooks";
import { getItem } from "../arrays.ts";
import { Fact, Notice } from "../ui/layout.tsx";
import { type LocalizedQuestion, questions, soleQuestion } from "../ui/question.tsx";
import { translate } from "../ui/translation.ts";
import { DOUBLE_TAP_INTERVAL_MS } from "./double-tap.ts";
import { QuestionFact, Screen } from "./screen.tsx";

/** Selects the singular or the plural of the messages that name the member's choices. */
export const PLURAL_SUFFIX = soleQuestion?.maxChoices === 1 ? "" : ".plural";

interface ReviewScreenProps {
  /** For each question, the selected options in display order. */
  selections: readonly (readonly number[])[];
  onCast: () => void;
  onChange: (questionIndex: number | null) => void;
}

export function ReviewScreen({ selections, onCast, onChange }: ReviewScreenProps) {
  // The second tap of a double tap on the previous screen's button can hit the one that casts.
  const [canCast, setCanCast] = useState(false);
  useLayoutEffect(() => {
    const timer = setTimeout(setCanCast, DOUBLE_TAP_INTERVAL_MS, true);
    return () => {
      clearTimeout(timer);
    };
  }, []);
  const castOnSingleClick = ({ detail: clickCount }: MouseEvent) => {
    // A key press has the count 0. It cannot be a repetition, since the heading took the focus.
    if (clickCount === 0 || (clickCount === 1 && canCast)) onCast();
  };
  return (
    <Screen step={3} title={translate(`review.title${PLURAL_SUFFIX}`)}>
      {soleQuestion ? (
        <dl class="panel">
          <QuestionFact />
          <Fact label={translate(`review.choice${PLURAL_SUFFIX}`)}>
            <Selection question={soleQuestion} options={getItem(selections, 0)} />
          </Fact>
        </dl>
      ) : (
        <ol class="panel review-list">
          {questions.map((question, index) => (
            <li key={index}>
              <p id={`review-${index}`} class="hint">
                {index + 1}. <bdi lang={question.language}>{question.excerpt}</bdi>
              </p>
              <Selection question={question} options={getItem(selections, index)} />
              <button
                class="link"
                aria-describedby={`review-${index}`}
                onClick={() => {
                  onChange(index);
                }}
              >
                {translate("review.change_answer")}
              </button>
            </li>
          ))}
        </ol>
      )}
      <Notice tone="warning" icon="clock">
        {translate("review.notice")}
      </Notice>
      <div class="actions">
        <button class="primary" aria-disabled={!canCast} onClick={castOnSingleClick}>
          {translate("review.submit")}
        </button>
        <button
          onClick={() => {
            onChange(null);
          }}
        >
          {translate(`review.change${PLURAL_SUFFIX}`)}
        </button>
      </div>
    </Screen>
  );
}

function Selection(props: { question: LocalizedQuestion; options: readonly number[] }) {
  const { question, options } = props;
  const remainingCount = question.maxChoices - options.length;
  const isExclusive = options.some((option) => question.exclusiveOptions.includes(option));
  return (
    <div>
      {options.map((option) => (
        <strong key={option} class="choice" dir="auto" lang={question.language}>
          {question.options[option]}
        </strong>
      ))}
      {remainingCount > 0 && !isExclusive && (
        <p class="hint">
          {translate("ballot.remaining", { count: options.length, remaining: remainingCount })}
        </p>
      )}
    </div>
  );
}
