/** The order in which a member sees a question's options, and the effect of selecting one. */

import { getItem } from "../arrays.ts";
import { bytesToHex } from "../bytes.ts";
import { hashFields } from "../crypto/hashing.ts";
import {
  type Answer,
  getOptionCount,
  isSingleChoice,
  type Question,
} from "../election/question.ts";

/**
 * Returns the option indexes in display order, with the exclusive options last.
 *
 * `seed` alone determines the order of the shuffled options. The order never leaves the page.
 */
export function computeOptionOrder(question: Question, seed: string): number[] {
  const { shuffledOptions, exclusiveOptions } = question;
  const seedBytes = new TextEncoder().encode(seed);
  const permutation = shuffledOptions
    .map((option) => ({ option, key: bytesToHex(hashFields("option-order", seedBytes, option)) }))
    .sort((left, right) => (left.key < right.key ? -1 : 1));
  const order = Array.from({ length: getOptionCount(question) }, (_, index) => {
    const rank = shuffledOptions.indexOf(index);
    return rank < 0 ? index : getItem(permutation, rank).option;
  });
  return [...order.filter((option) => !exclusiveOptions.includes(option)), ...exclusiveOptions];
}

/** Returns `answer` after a click on `option`, without the options that it cannot accompany. */
export function toggleOption(question: Question, answer: Answer, option: number): Answer {
  const { maxChoices, exclusiveOptions } = question;
  if (answer.includes(option) && !isSingleChoice(question)) {
    return answer.filter((item) => item !== option);
  }
  const selection = [...answer, option].sort((left, right) => left - right);
  const isAlone = maxChoices === 1 || selection.some((item) => exclusiveOptions.includes(item));
  return isAlone ? [option] : selection;
}
