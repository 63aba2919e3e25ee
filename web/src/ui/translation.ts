/** Messages, numbers and dates in the reader's language. */

import type english from "../../../src/ruvera/page/english.json";
import { translations } from "./site.ts";

export type MessageKey = keyof typeof english.messages;

/** Returns the item in the reader's language, else in one of `fallbackTags`, else the first. */
export function selectByLanguage<T extends { language: string }>(
  items: readonly [T, ...T[]],
  ...fallbackTags: string[]
): T {
  const preferences = [
    ...new URLSearchParams(location.search).getAll("lang"),
    ...navigator.languages,
    ...fallbackTags,
  ];
  const candidates = preferences.flatMap((tag) => [
    ...items.filter(({ language }) => language === tag),
    ...items.filter(({ language }) => getScriptTag(language) === getScriptTag(tag)),
    ...items.filter(({ language }) => getPrimarySubtag(language) === getPrimarySubtag(tag)),
  ]);
  return candidates[0] ?? items[0];
}

/** Returns the language and its likely script, such as "zh-Hant" for "zh-TW". */
function getScriptTag(tag: string): string {
  try {
    const { language, script } = new Intl.Locale(tag).maximize();
    return [language, script].join("-");
  } catch {
    return tag; // The URL or the browser has a malformed tag.
  }
}

function getPrimarySubtag(tag: string): string {
  return tag.replace(/-.*/, "");
}

/** The reader's regional variant of `language` decides the order of day and month. */
function selectLocale(language: string): string {
  const isVariant = (tag: string) => tag.startsWith(`${language}-`) && !tag.includes("@");
  return navigator.languages.find(isVariant) ?? language;
}

export let translation = selectByLanguage(translations);
let locale = selectLocale(translation.language);

/** Selects the translation again, after the URL's language has changed. */
export function updateTranslation(): void {
  translation = selectByLanguage(translations);
  locale = selectLocale(translation.language);
}

export type MessageValues = Record<string, string | number>;

/** Returns the parts of the message `key`. Those at odd indexes are the inserted `values`. */
export function splitMessage(key: MessageKey, values: MessageValues): string[] {
  return (translation.messages[key] ?? key)
    .split(/\{(\w+)\}/)
    .map((part, index) => (index % 2 ? (values[part]?.toLocaleString(locale) ?? part) : part));
}

/** Returns the message `key`, with each `{name}` replaced by `values[name]`. */
export function translate(key: MessageKey, values: MessageValues = {}): string {
  return splitMessage(key, values).join("");
}

export function formatCount(count: number, notation: "standard" | "compact" = "standard"): string {
  return count.toLocaleString(locale, { notation, maximumFractionDigits: 2 });
}

export function formatPercent(fraction: { value: number; decimalCount: number }): string {
  return fraction.value.toLocaleString(locale, {
    style: "percent",
    minimumFractionDigits: Math.min(fraction.decimalCount, 20),
  });
}

export function formatTime(timeS: number): string {
  return new Date(timeS * 1000).toLocaleTimeString(locale, { timeStyle: "short" });
}

export function formatDateTime(timeS: number, style: "full" | "short" = "full"): string {
  return new Date(timeS * 1000).toLocaleString(locale, {
    month: "short",
    day: "numeric",
    hour: "2-digit",
    minute: "2-digit",
    ...(style === "full" && { year: "numeric", timeZoneName: "short" }),
  });
}

/** Separates a hexadecimal digest into groups that are easy to compare. */
export function formatDigest(digest: string): string {
  return digest.replace(/.{8}(?!$)/g, "$& ");
}
