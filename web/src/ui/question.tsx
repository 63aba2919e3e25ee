/** The question, whose length is unbounded. Only the ballot always shows all of it. */

import { manifest } from "./site.ts";
import { translate } from "./translation.ts";

const MAX_HEADING_LENGTH = 140;

const question = manifest.question.trim();
const [firstLine = ""] = question.split("\n");
const characters = Array.from(firstLine);
const hasHeading = characters.length <= MAX_HEADING_LENGTH;
const details = hasHeading ? question.slice(firstLine.length).trim() : question;

/** The heading above `QuestionDetails`. */
export const questionHeading = hasHeading ? firstLine : translate("site.question");
/** The beginning of the question, above `QuestionDisclosure`. */
export const questionExcerpt = hasHeading
  ? firstLine
  : `${characters
      .slice(0, MAX_HEADING_LENGTH)
      .join("")
      .replace(/\s\S{0,20}$/, "")}…`;

export function QuestionDetails() {
  return details ? <p class="details">{details}</p> : null;
}

export function QuestionDisclosure() {
  return details ? (
    <details>
      <summary>{translate("site.whole_question")}</summary>
      <QuestionDetails />
    </details>
  ) : null;
}
