/** How answers map to a ballot's slots: a port of `ruvera.election.ballot_layout`. */

import { zipArrays } from "../arrays.ts";
import { ConstraintSystem, SumLimit } from "../crypto/constraints.ts";
import {
  type Answers,
  getOptionCount,
  isSingleChoice,
  isValidAnswer,
  type Question,
} from "./question.ts";

/** Returns the option of each slot. Option 0 of a single choice is the answer that sets no slot. */
function listSlotOptions(question: Question): number[] {
  const options = Array.from({ length: getOptionCount(question) }, (_, index) => index);
  return options.slice(Number(isSingleChoice(question)));
}

export function buildConstraints(questions: readonly Question[]): ConstraintSystem {
  const limits = [];
  let slotCount = 0;
  for (const question of questions) {
    const { maxChoices, exclusiveOptions } = question;
    // An exclusive option reaches the limit by itself.
    const weights = listSlotOptions(question).map((option) =>
      exclusiveOptions.includes(option) ? maxChoices : 1,
    );
    const minSum = isSingleChoice(question) ? 0 : question.minChoices;
    if (minSum > 0 || weights.reduce((sum, weight) => sum + weight) > maxChoices) {
      limits.push(new SumLimit(slotCount, weights, minSum, maxChoices));
    }
    slotCount += weights.length;
  }
  return new ConstraintSystem(slotCount, limits);
}

/** Returns 0 or 1 for each slot, or throws RangeError. Its message has nothing of the answers. */
export function encodeAnswers(questions: readonly Question[], answers: Answers): number[] {
  if (answers.length !== questions.length) {
    throw new RangeError(`ballot has ${answers.length} answers, expected ${questions.length}`);
  }
  return zipArrays(questions, answers).flatMap(([question, answer], index) => {
    if (!isValidAnswer(question, answer)) {
      throw new RangeError(`the answer to question ${index + 1} is invalid`);
    }
    return listSlotOptions(question).map((option) => Number(answer.includes(option)));
  });
}
