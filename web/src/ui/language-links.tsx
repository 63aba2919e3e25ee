import { manifest, translations } from "./site.ts";
import { selectByLanguage, translate, translation } from "./translation.ts";

/** Links to each language of the interface or of a question. */
export function LanguageLinks() {
  const wordings = manifest.questions.flatMap((question) => question.wordings);
  const names = new Map(translations.map(({ language, name }) => [language, name]));
  for (const { language } of wordings) {
    if (language && !names.has(language)) names.set(language, getLanguageName(language));
  }
  if (names.size < 2) return null;
  const current = selectByLanguage<{ language: string }>([translation, ...wordings]);
  return (
    <nav class="languages" aria-label={translate("site.language")}>
      {[...names].map(([language, name]) => (
        <a
          key={language}
          href={`?lang=${language}`}
          lang={language}
          aria-current={language === current.language || undefined}
        >
          {name}
        </a>
      ))}
    </nav>
  );
}

/** Returns the name of the language `tag` in that language. */
function getLanguageName(tag: string): string {
  try {
    return new Intl.DisplayNames(tag, { type: "language" }).of(tag) ?? tag;
  } catch {
    return tag; // A manifest allows some subtags that BCP 47 does not.
  }
}
