import { type Answer, isSingleChoice, isValidAnswer } from "../election/question.ts";
import {
  type LocalizedQuestion,
  QuestionDetails,
  questions,
  soleQuestion,
} from "../ui/question.tsx";
import { translate } from "../ui/translation.ts";
import { toggleOption } from "./selection.ts";

interface QuestionFieldProps {
  question: LocalizedQuestion;
  questionIndex: number;
  optionOrder: readonly number[];
  answer: Answer;
  /** Whether the member has tried to continue, so that an incomplete answer is an error. */
  isValidated: boolean;
  onChange: (answer: Answer) => void;
}

/** Returns the ID of the element that takes the focus to show the question `questionIndex`. */
export function getHeadingId(questionIndex: number): string {
  return soleQuestion ? "title" : `question-${questionIndex}`;
}

/** One question with its options. The screen's title is the heading of a sole question. */
export function QuestionField(props: QuestionFieldProps) {
  const { question, questionIndex, optionOrder, answer, isValidated, onChange } = props;
  const { minChoices, maxChoices, exclusiveOptions, rules } = question;
  const [headingId, errorId] = [getHeadingId(questionIndex), `error-${questionIndex}`];
  const isInvalid = isValidated && !isValidAnswer(question, answer);
  const isExclusive = answer.some((option) => exclusiveOptions.includes(option));
  const selectedCount = isExclusive ? 0 : answer.length;
  const remainingCount = maxChoices - selectedCount;
  const renderOption = (option: number) => (
    <label key={option} class="option">
      <input
        type={isSingleChoice(question) ? "radio" : "checkbox"}
        name={`answer-${questionIndex}`}
        autocomplete="off"
        checked={answer.includes(option)}
        disabled={toggleOption(question, answer, option).length > maxChoices}
        onChange={() => {
          onChange(toggleOption(question, answer, option));
        }}
      />
      <bdi lang={question.language}>{question.options[option]}</bdi>
    </label>
  );
  const ordinaryOptions = optionOrder.filter((option) => !exclusiveOptions.includes(option));
  return (
    <div class={`question-field ${isInvalid ? "invalid" : ""}`}>
      {!soleQuestion && (
        <h2 id={headingId} tabIndex={-1} aria-describedby={errorId}>
          <span class="label">
            {translate("ballot.number", {
              number: questionIndex + 1,
              count: questions.length,
            })}{" "}
          </span>
          <span class="question" lang={question.language}>
            {question.heading}
          </span>
        </h2>
      )}
      <QuestionDetails question={question} />
      <fieldset
        aria-labelledby={`${headingId} instruction-${questionIndex}`}
        aria-describedby={errorId}
      >
        <legend id={`instruction-${questionIndex}`} class="hint">
          {rules.seats > 1 && `${translate("ballot.seats", { count: rules.seats })} `}
          {describeLimits(question)}
        </legend>
        <p id={errorId} class="error" role={soleQuestion ? "alert" : undefined}>
          {isInvalid &&
            translate(minChoices > 1 ? "ballot.error.too_few" : "ballot.error", {
              min: minChoices,
            })}
        </p>
        {maxChoices > 1 && (
          <p class="selection-count" role="status">
            {translate(remainingCount > 0 ? "ballot.remaining" : "ballot.none_remaining", {
              count: selectedCount,
              remaining: remainingCount,
            })}
          </p>
        )}
        {ordinaryOptions.map(renderOption)}
        {exclusiveOptions.length > 0 && <p class="hint divider">{translate("ballot.exclusive")}</p>}
        {exclusiveOptions.map(renderOption)}
      </fieldset>
    </div>
  );
}

function describeLimits({ minChoices, maxChoices }: LocalizedQuestion): string {
  const limits = { min: minChoices, max: maxChoices };
  if (minChoices === 0) return translate("ballot.instruction.optional", limits);
  if (maxChoices === 1) return translate("ballot.instruction");
  return translate(`ballot.instruction.${minChoices === maxChoices ? "exact" : "range"}`, limits);
}
