/**
 * What a tab keeps across page loads. A browser serves one member at a time: `localStorage` holds
 * that member's tag, and when it changes, every tab without a running cast discards its member.
 */

import { decodeLinkEscapes } from "../election/link-escapes.ts";
import { siteUrl } from "../ui/site.ts";
import type { Member, SessionState } from "../worker/views.ts";

const TAB_KEY = `ruvera-tab:${siteUrl}`;
const MEMBER_KEY = `ruvera-member:${siteUrl}`;

/** A tab keeps the code until there is a receipt, and then only the screen with the receipt. */
export type TabContent = { code: string; isCasting: boolean } | { finalState: SessionState };

interface TabRecord {
  content: TabContent;
  currentTag: string;
}

/** Returns null if the browser blocks site data. The worker detects that too, and reports it. */
function accessStorage<T>(operation: () => T): T | null {
  try {
    return operation();
  } catch {
    return null;
  }
}

function loadRecord(): TabRecord | null {
  return accessStorage(() => JSON.parse(sessionStorage.getItem(TAB_KEY) ?? "") as TabRecord);
}

/** Moves the code of a personal link out of the address bar, and returns it. */
export function takeLinkCode(): string | null {
  const { pathname, search, hash } = location;
  // A mail filter may have escaped the fragment, or moved it into the query.
  const findCode = (part: string) => /#(?:[^#]*&)?code=([^&]*)/i.exec(decodeLinkEscapes(part))?.[1];
  const queryCode = findCode(search);
  const code = findCode(hash) ?? queryCode;
  if (code === undefined) return null;
  history.replaceState(null, "", queryCode === undefined ? pathname + search : pathname);
  return code;
}

/** Returns whether another tab has since finished, or opened another member's code. */
export function isTabSuperseded(isCastExempt = true): boolean {
  const record = loadRecord();
  if (!record || (isCastExempt && "code" in record.content && record.content.isCasting))
    return false;
  return record.currentTag !== accessStorage(() => localStorage.getItem(MEMBER_KEY));
}

/** Only a reload restores a receipt: after a navigation, the next member may hold the device. */
export function restoreTab(isReload: boolean): TabContent | null {
  const content = loadRecord()?.content;
  if (content && !isTabSuperseded(isReload) && (isReload || "code" in content)) return content;
  clearTab();
  return null;
}

export function saveTab(member: Member, content: TabContent): void {
  accessStorage(() => {
    const currentTag = localStorage.getItem(MEMBER_KEY);
    if (currentTag === null) setCurrentMember(member);
    const record: TabRecord = { content, currentTag: currentTag ?? member.tag };
    sessionStorage.setItem(TAB_KEY, JSON.stringify(record));
  });
}

export function clearTab(): void {
  accessStorage(() => {
    sessionStorage.removeItem(TAB_KEY);
  });
}

/** Supersedes the tabs of all other members, or all tabs if `member` is null. */
export function setCurrentMember(member: Member | null): void {
  accessStorage(() => {
    if (member) localStorage.setItem(MEMBER_KEY, member.tag);
    else localStorage.removeItem(MEMBER_KEY);
  });
}
