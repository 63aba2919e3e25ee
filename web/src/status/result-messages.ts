/** The messages that explain one question's result. It mirrors `ruvera.page.result_messages`. */

import type { QuestionResult } from "../client/api-types.ts";
import type { Rules } from "../election/rules.ts";
import type { MessageKey, MessageValues } from "../ui/translation.ts";

export type ResultMessage = [MessageKey, MessageValues];

interface Question {
  options: string[];
  maxChoices: number;
  rules: Rules;
}

export function buildDecisionMessage(
  question: Question,
  { outcome }: QuestionResult,
): ResultMessage {
  const winners = joinLabels(question, outcome.winning_options);
  return question.rules.seats > 1 && outcome.winning_options.length > 0
    ? ["result.elected", { options: winners }]
    : [`result.${outcome.decision}`, { option: winners }];
}

/** Returns the counts that decide, the count that was needed, and the seats without a winner. */
export function listFigureMessages(question: Question, result: QuestionResult): ResultMessage[] {
  const { rules } = question;
  const { deciding_figure: figure, outcome } = result;
  const { count, vote_count: total } = figure;
  if (outcome.decision === "no_quorum")
    return [["turnout.quorum_missing", { quorum: result.quorum_ballot_count }]];
  if (total === 0 || !(rules.isMotion || count)) return [["result.no_counted_votes", {}]];
  const messages: ResultMessage[] = [];
  if (rules.seats === 1) {
    for (const index of figure.options) {
      const option = joinLabels(question, [index]);
      messages.push([getFigureKey(question), { option, count, total }]);
    }
    if (formatFraction(rules) === "1/2" && !figure.is_tie && 2 * count === total)
      messages.push(["result.exactly_half", {}]);
  }
  if (rules.isMotion && figure.is_tie) messages.push(["result.tie_decides", {}]);
  else if (rules.requiredFraction)
    messages.push(["result.required", { count: figure.required_count }]);
  const seatCount = rules.seats - outcome.winning_options.length;
  if (rules.seats > 1 && seatCount > 0) {
    const key = outcome.tied_options.length > 0 ? "result.tied_seats" : "result.vacant_seats";
    messages.push([key, { count: seatCount, options: joinLabels(question, outcome.tied_options) }]);
  }
  return messages;
}

/** Returns the majority rule. Without a vote there is no tie, so the tie rule is omitted. */
export function listRuleMessages(question: Question, result: QuestionResult): ResultMessage[] {
  const { rules } = question;
  const fraction = formatFraction(rules);
  const isMotionOfVotes = rules.isMotion && rules.base === "votes";
  if (isMotionOfVotes && fraction === "1/1") return [["result.rule.unanimous", {}]];
  const messages: ResultMessage[] = [];
  if (isMotionOfVotes && fraction === "1/2") {
    messages.push(["result.rule.simple", {}]);
    if (result.deciding_figure.vote_count > 0)
      messages.push([`result.tie.${rules.isStrict ? "reject" : "pass"}`, {}]);
    return messages;
  }
  if (!rules.isMotion) {
    const key = rules.seats > 1 ? "result.rule.seats" : "result.rule.most_votes";
    messages.push([key, { count: rules.seats }]);
  }
  if (fraction) {
    const comparison = rules.isStrict ? "more_than" : "at_least";
    messages.push([`result.rule.${comparison}.${rules.base}`, { fraction }]);
  }
  if (rules.noneOption !== null) {
    const option = joinLabels(question, [rules.noneOption]);
    messages.push(["result.rule.none_option", { option }]);
  }
  return messages;
}

function getFigureKey({ rules, maxChoices }: Question): MessageKey {
  if (rules.base === "members") return "result.figure.members";
  return rules.base === "ballots" || maxChoices > 1 ? "result.figure.ballots" : "result.figure";
}

function formatFraction({ requiredFraction }: Rules): string | undefined {
  return requiredFraction?.join("/");
}

function joinLabels({ options }: Question, indexes: number[]): string {
  return indexes.map((index) => options[index]).join("; ");
}
