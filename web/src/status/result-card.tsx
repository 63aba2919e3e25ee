import { getItem } from "../arrays.ts";
import { Message } from "../ui/message.tsx";
import { questions } from "../ui/question.tsx";
import { formatCount, formatPercent, translate } from "../ui/translation.ts";
import { RecordLinks } from "./record-links.tsx";
import { computeRequiredVotes, getRuleName, roundFraction } from "./rules.ts";
import type { Result } from "../client/api-types.ts";
import type { Server } from "../election/manifest.ts";

const { options, rules } = getItem(questions, 0);

/** `server` reported `result`. It is undefined for the result in the site's final files. */
export function ResultCard({ result, server }: { result: Result; server: Server | undefined }) {
  const { decision, winning_option } = result.outcome;
  const { count, vote_count: total } = result.deciding_figure;
  return (
    <section class="card full-width">
      <h2>{translate("result.title")}</h2>
      <div class="decision">
        <p class="figure">
          <Message
            id={`result.${decision}`}
            values={{ option: options[winning_option ?? -1] ?? "" }}
          />
        </p>
        {result.deciding_figure.options.map((index) => (
          <p key={index}>
            <Message id="result.figure" values={{ option: options[index] ?? "", count, total }} />
          </p>
        ))}
        <p class="hint">{describeRule(result).join(" ")}</p>
      </div>
      <ul class="counts">
        {result.counts.map((optionCount, index) => (
          <li key={index}>
            <p class="row">
              <strong dir="auto">{options[index]}</strong>
              <span>
                <strong>{formatCount(optionCount)}</strong>
                {!rules.uncountedOptions.includes(index) && (
                  <span class="hint">
                    {" "}
                    ({formatPercent(roundFraction(optionCount, total, rules.requiredFraction))})
                  </span>
                )}
              </span>
            </p>
            {!rules.uncountedOptions.includes(index) && (
              <div class="bar">
                <div style={{ width: `${optionCount && (100 * optionCount) / total}%` }} />
              </div>
            )}
          </li>
        ))}
      </ul>
      <RecordLinks server={server} />
    </section>
  );
}

function describeRule({ outcome, deciding_figure: figure }: Result): string[] {
  const name = getRuleName(rules);
  const sentences = [
    translate(`result.rule.${name}`, { fraction: rules.requiredFraction?.join("/") ?? "" }),
  ];
  if (rules.requiredFraction?.join("/") === "1/2")
    sentences.push(translate(`result.tie.${rules.tie}`));
  const count = computeRequiredVotes(rules, figure.vote_count);
  if (count !== null && outcome.decision !== "no_quorum") {
    const isTie = figure.is_tie && !rules.isOfAllMembers;
    sentences.push(translate(isTie ? "result.tie_decides" : "result.required", { count }));
  }
  return sentences;
}
