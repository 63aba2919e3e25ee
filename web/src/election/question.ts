/** One question of a ballot and the answers that it allows, as in `ruvera.election.question`. */

import * as z from "zod/mini";
import { isStrictlyAscending } from "../arrays.ts";
import { Index } from "../serialization.ts";
import { Rules } from "./rules.ts";

const TextSpan = z.object({
  text: z.string(),
  url: z.nullable(z.string().check(z.startsWith("https://"))),
});

const Wording = z.object({
  /** Empty if the officer has not stated it. */
  language: z.string(),
  text: z.string(),
  options: z.array(z.string()),
  /** The spans of each paragraph. */
  explanation: z.array(z.array(TextSpan)),
});
export type Wording = z.output<typeof Wording>;

export const Question = z.object({
  /** The first is the default. All have the same number and order of options. */
  wordings: z.tuple([Wording], Wording),
  minChoices: Index,
  maxChoices: Index,
  exclusiveOptions: z.array(Index),
  shuffledOptions: z.array(Index),
  rules: Rules,
});
export type Question = z.output<typeof Question>;

/** The indexes of the selected options, in ascending order. */
export type Answer = readonly number[];
/** One answer for each question. */
export type Answers = readonly Answer[];

export function getOptionCount({ wordings }: Question): number {
  return wordings[0].options.length;
}

export function isSingleChoice({ minChoices, maxChoices }: Question): boolean {
  return minChoices === 1 && maxChoices === 1;
}

/** Returns whether `answer` is one exclusive option, or `minChoices` to `maxChoices` others. */
export function isValidAnswer(question: Question, answer: Answer): boolean {
  const { minChoices, maxChoices, exclusiveOptions } = question;
  if (!answer.every(Number.isInteger)) return false;
  if (!isStrictlyAscending([-1, ...answer, getOptionCount(question)])) return false;
  if (answer.some((option) => exclusiveOptions.includes(option))) return answer.length === 1;
  return minChoices <= answer.length && answer.length <= maxChoices;
}
