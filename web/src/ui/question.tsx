/** The question as a heading, which is its first paragraph, and the text below that heading. */

import { manifest } from "./site.ts";

const [firstParagraph = "", ...otherParagraphs] = manifest.question.trim().split(/\n\s*\n/);

export const questionHeading = firstParagraph;

export function QuestionDetails() {
  return otherParagraphs.length > 0 ? <p class="details">{otherParagraphs.join("\n\n")}</p> : null;
}
