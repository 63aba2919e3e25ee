/** The frame and the components that both pages share. */

import { bytesToHex } from "@noble/hashes/utils.js";
import { cloneElement, type ComponentChildren, render, type VNode } from "preact";
import { Icon, type IconName } from "./icon.tsx";
import { LanguageLinks } from "./language-links.tsx";
import { Message } from "./message.tsx";
import { updateQuestions } from "./question.tsx";
import { manifest } from "./site.ts";
import { formatDigest, translate, translation, updateTranslation } from "./translation.ts";

const PAGES = [
  { name: "vote", path: "./" },
  { name: "status", path: "status.html" },
] as const;
type PageName = (typeof PAGES)[number]["name"];

/** With this fragment, the voter page starts at the check of a receipt file. */
export const RECEIPT_CHECK_FRAGMENT = "#check-receipt";

/** Only "success" is green, and the voter page uses it only for a verified receipt. */
export type Tone = "neutral" | "warning" | "success";

export const siteName = manifest.organization || translate("site.name");

const root = document.body.appendChild(document.createElement("div"));

/** Synchronously shows `content`, in place of that of an earlier call. */
export function renderPage(currentPage: PageName, content: VNode | null): void {
  // A page load would erase the answers, which are only in memory.
  const renderAgain = () => {
    updateTranslation();
    updateQuestions();
    renderPage(currentPage, content && cloneElement(content));
  };
  document.documentElement.lang = translation.language;
  document.documentElement.dir = translation.direction;
  root.className = `page page-${currentPage}`;
  render(
    <>
      <Header currentPage={currentPage} />
      <LanguageLinks onChange={currentPage === "vote" ? renderAgain : undefined} />
      <main>{content}</main>
      <Footer />
    </>,
    root,
  );
}

function Header({ currentPage }: { currentPage: PageName }) {
  return (
    <header>
      <p class="brand">
        <Icon name="ballot" />
        <bdi>{siteName}</bdi>
      </p>
      <nav aria-label={translate("site.navigation")}>
        {PAGES.map(({ name, path }) => (
          <a
            key={name}
            href={path + location.search}
            aria-current={name === currentPage ? "page" : undefined}
          >
            {translate(`site.${name}`)}
          </a>
        ))}
      </nav>
    </header>
  );
}

function Footer() {
  return (
    <footer>
      {manifest.helpContact && (
        <p class="help">
          <Message id="site.help" values={{ contact: manifest.helpContact }} />
        </p>
      )}
      {translation.is_machine_translated && (
        <p class="help">{translate("site.machine_translated")}</p>
      )}
      <p>{translate("site.fingerprint")}</p>
      <Digest value={bytesToHex(manifest.digest)} />
    </footer>
  );
}

export function Digest({ value }: { value: string }) {
  return <code dir="ltr">{formatDigest(value)}</code>;
}

export function Notice({
  tone,
  icon,
  children,
}: {
  tone: Tone;
  icon: IconName;
  children: ComponentChildren;
}) {
  return (
    <div class={`notice ${tone}`}>
      <Icon name={icon} />
      <div>{children}</div>
    </div>
  );
}

/** One row of a description list. */
export function Fact({ label, children }: { label: string; children: ComponentChildren }) {
  return (
    <div>
      <dt>{label}</dt>
      <dd>{children}</dd>
    </div>
  );
}
