import type { Question, Wording } from "../../src/election/question.ts";
import { manifest } from "./vectors.ts";

/** Returns a question like that of the shared vectors, with `wording` and `changes`. */
export function createQuestion(wording: Partial<Wording>, changes?: Partial<Question>): Question {
  const [question] = manifest.questions;
  return { ...question, wordings: [{ ...question.wordings[0], ...wording }], ...changes };
}
