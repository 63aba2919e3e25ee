/** The questions in the reader's language. Only the ballot always shows their whole text. */

import { getItem } from "../arrays.ts";
import type { Question } from "../election/question.ts";
import { manifest } from "./site.ts";
import { selectByLanguage, translate, translation } from "./translation.ts";

const MAX_HEADING_LENGTH = 140;

export type LocalizedQuestion = ReturnType<typeof localizeQuestion>;

function localizeQuestion(question: Question) {
  const wording = selectByLanguage(question.wordings, translation.language);
  const text = wording.text.trim();
  const [firstLine = ""] = text.split("\n");
  const characters = Array.from(firstLine);
  const hasHeading = characters.length <= MAX_HEADING_LENGTH;
  const beginning = characters.slice(0, MAX_HEADING_LENGTH).join("");
  const remainingText = hasHeading ? text.slice(firstLine.length).trim() : text;
  return {
    ...question,
    ...wording,
    language: wording.language || undefined,
    /** The heading above `QuestionDetails`. */
    heading: hasHeading ? firstLine : translate("site.question"),
    /** The beginning of the text. */
    excerpt: hasHeading ? firstLine : `${beginning.replace(/\s\S{0,20}$/, "")}…`,
    /** What follows the heading: the rest of the text, and the explanation. */
    paragraphs: [
      ...(remainingText ? [[{ text: remainingText, url: null }]] : []),
      ...wording.explanation,
    ],
  };
}

export let questions: LocalizedQuestion[];
/** The question of a ballot that has no other. */
export let soleQuestion: LocalizedQuestion | null;
/** One line about the whole ballot, above `QuestionDisclosure`. */
export let summary: Pick<LocalizedQuestion, "excerpt" | "language">;

/** Selects each question's wording for the current translation and the URL's language. */
export function updateQuestions(): void {
  questions = manifest.questions.map(localizeQuestion);
  soleQuestion = questions.length === 1 ? getItem(questions, 0) : null;
  summary = soleQuestion ?? {
    excerpt: translate("site.question_count", { count: questions.length }),
    language: undefined,
  };
}
updateQuestions();

/** A link opens in a new tab, because leaving the ballot erases its answers. */
export function QuestionDetails({ question }: { question: LocalizedQuestion }) {
  if (question.paragraphs.length === 0) return null;
  return (
    <div class="details" lang={question.language}>
      {question.paragraphs.map((spans, paragraphIndex) => (
        <p key={paragraphIndex}>
          {spans.map(({ text, url }, index) =>
            url ? (
              <a key={index} href={url} target="_blank" rel="noreferrer">
                {text}
              </a>
            ) : (
              text
            ),
          )}
        </p>
      ))}
    </div>
  );
}

export function QuestionDisclosure() {
  if (soleQuestion?.paragraphs.length === 0) return null;
  return (
    <details>
      <summary>{translate(soleQuestion ? "site.whole_question" : "site.all_questions")}</summary>
      {soleQuestion ? (
        <QuestionDetails question={soleQuestion} />
      ) : (
        <ol class="question-list">
          {questions.map((question, index) => (
            <li key={index}>
              <p class="question" lang={question.language}>
                {question.heading}
              </p>
              <QuestionDetails question={question} />
            </li>
          ))}
        </ol>
      )}
    </details>
  );
}
