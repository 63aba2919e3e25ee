import { Message } from "../ui/message.tsx";
import { type LocalizedQuestion, questions, soleQuestion } from "../ui/question.tsx";
import { formatCount, formatPercent, translate } from "../ui/translation.ts";
import { UncountedDeposits } from "./deposits-card.tsx";
import { RecordLinks } from "./record-links.tsx";
import {
  buildDecisionMessage,
  listFigureMessages,
  listRuleMessages,
  type ResultMessage,
} from "./result-messages.ts";
import { roundFraction } from "./rules.ts";
import type { QuestionResult, Result } from "../client/api-types.ts";
import type { Server } from "../election/manifest.ts";

interface QuestionProps {
  question: LocalizedQuestion;
  result: QuestionResult;
}

/** `server` reported `result`. It is undefined for the result in the site's final files. */
export function ResultCard({ result, server }: { result: Result; server: Server | undefined }) {
  return (
    <section class="card full-width">
      <h2>{translate("result.title")}</h2>
      <UncountedDeposits count={result.uncounted_deposit_count} />
      {questions.map((question, index) => {
        const questionResult = result.questions[index];
        return (
          questionResult && (
            <div
              key={index}
              class={soleQuestion ? "question-result" : "question-result one-of-many"}
            >
              {!soleQuestion && (
                <h3 dir="auto" lang={question.language}>
                  {index + 1}. {question.excerpt}
                </h3>
              )}
              <Decision question={question} result={questionResult} />
              <Counts question={question} result={questionResult} />
            </div>
          )
        );
      })}
      <RecordLinks server={server} />
    </section>
  );
}

function Decision({ question, result }: QuestionProps) {
  return (
    <div class="decision">
      <Sentences class="figure" messages={[buildDecisionMessage(question, result)]} />
      <Sentences messages={listFigureMessages(question, result)} />
      <Sentences class="hint" messages={listRuleMessages(question, result)} />
    </div>
  );
}

function Sentences({ messages, ...attributes }: { messages: ResultMessage[]; class?: string }) {
  return (
    <p {...attributes}>
      {messages.flatMap(([id, values], index) => [
        index > 0 && " ",
        <Message key={index} id={id} values={values} />,
      ])}
    </p>
  );
}

function Counts({ question: { options, rules, language }, result }: QuestionProps) {
  const total = result.deciding_figure.vote_count;
  const { winning_options: winners, tied_options: tiedOptions } = result.outcome;
  return (
    <ul class="counts">
      {result.counts.map((count, index) => {
        const hasShare = total > 0 && !rules.uncountedOptions.includes(index);
        const remark = winners.includes(index) ? "elected" : tiedOptions.includes(index) && "tied";
        return (
          <li key={index}>
            <p class="row">
              <span>
                <strong dir="auto" lang={language}>
                  {options[index]}
                </strong>
                {rules.seats > 1 && remark && ` (${translate(`result.option.${remark}`)})`}
              </span>
              <span>
                <strong>{formatCount(count)}</strong>
                {hasShare && (
                  <span class="hint">
                    {" "}
                    ({formatPercent(roundFraction(count, total, rules.requiredFraction))})
                  </span>
                )}
              </span>
            </p>
            {hasShare && (
              <div class="bar">
                <div style={{ width: `${(100 * count) / total}%` }} />
              </div>
            )}
          </li>
        );
      })}
    </ul>
  );
}
