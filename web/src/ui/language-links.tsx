import { manifest, translations } from "./site.ts";
import { selectByLanguage, translate, translation } from "./translation.ts";

/** Links to each language of the interface or of a question. `onChange` replaces a page load. */
export function LanguageLinks({ onChange }: { onChange: (() => void) | undefined }) {
  const changeLanguage = (event: MouseEvent, language: string) => {
    if (!onChange || event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    history.replaceState(history.state, "", `?lang=${language}${location.hash}`);
    onChange();
  };
  const wordings = manifest.questions.flatMap((question) => question.wordings);
  const languages = wordings.map(({ language }) => language).filter(Boolean);
  // The link of "es-MX" also selects the interface in "es".
  const isCovered = (tag: string) =>
    !languages.includes(tag) && languages.some((language) => language.startsWith(`${tag}-`));
  const names = new Map(
    translations
      .filter(({ language }) => !isCovered(language))
      .map((item) => [item.language, item.name]),
  );
  for (const language of languages)
    names.set(language, names.get(language) ?? getLanguageName(language));
  const [first, ...others] = [...names].map(([language, name]) => ({ language, name }));
  if (!first || others.length === 0) return null;
  const current = selectByLanguage([first, ...others], translation.language);
  return (
    <nav class="languages" aria-label={translate("site.language")}>
      {[first, ...others].map(({ language, name }) => (
        <a
          key={language}
          href={`?lang=${language}`}
          lang={language}
          onClick={(event) => {
            changeLanguage(event, language);
          }}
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
