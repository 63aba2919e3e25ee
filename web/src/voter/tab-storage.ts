/**
 * What a tab keeps across page loads. A browser serves one member at a time: `localStorage` holds
 * that member's tag, and when it changes, every tab without a running cast discards its member.
 */

import { base64 } from "@scure/base";
import { decodeLinkEscapes } from "../election/link-escapes.ts";
import { manifest, siteUrl } from "../ui/site.ts";
import type { Member, SessionState } from "../worker/views.ts";

const TAB_KEY = `ruvera-tab:${siteUrl}`;
const MEMBER_KEY = `ruvera-member:${siteUrl}`;
const CAST_KEY = `ruvera-cast:${siteUrl}`;

/**
 * A tab keeps the code until there is a receipt, and then only the screen with the receipt.
 * `castId` names the cast that the member confirmed last in this tab.
 */
export type TabContent =
  { code: string; isCasting: boolean; castId?: string | undefined } | { finalState: SessionState };

interface TabRecord {
  content: TabContent;
  /** What `localStorage` held when the record was saved. Null if it cannot be written. */
  currentTag: string | null;
}

// `sessionStorage` may be full, so a page load reads it only once.
let tabRecord: TabRecord | null = null;

/** Returns null if the browser blocks site data. The worker detects that too, and reports it. */
function accessStorage<T>(operation: () => T): T | null {
  try {
    return operation();
  } catch {
    return null;
  }
}

function loadCurrentTag(): string | null {
  return accessStorage(() => localStorage.getItem(MEMBER_KEY));
}

/** Returns the id of the latest cast of any tab, even if it never reached the device state. */
export function loadLatestCastId(): string | null {
  return accessStorage(() => localStorage.getItem(CAST_KEY));
}

export function saveLatestCastId(castId: string | null): void {
  accessStorage(() => {
    localStorage.removeItem(CAST_KEY); // A failed write must not leave an earlier id.
    if (castId !== null) localStorage.setItem(CAST_KEY, castId);
  });
}

function saveRecord(content: TabContent): void {
  clearTab(); // A failed write must not leave an earlier `castId`.
  tabRecord = { content, currentTag: loadCurrentTag() };
  accessStorage(() => {
    sessionStorage.setItem(TAB_KEY, JSON.stringify(tabRecord));
  });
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
export function isTabSuperseded(): boolean {
  return tabRecord !== null && tabRecord.currentTag !== loadCurrentTag();
}

/** Returns false if `isTabSuperseded` would miss another member, since `localStorage` is full. */
export function canDetectOtherMembers(): boolean {
  return tabRecord?.currentTag !== null;
}

export function isTabCasting(): boolean {
  return tabRecord !== null && "code" in tabRecord.content && tabRecord.content.isCasting;
}

/** Only a reload restores a receipt: after a navigation, the next member may hold the device. */
export function restoreTab(isReload: boolean): TabContent | null {
  tabRecord = accessStorage(() => JSON.parse(sessionStorage.getItem(TAB_KEY) ?? "") as TabRecord);
  const content = tabRecord?.content;
  const isCurrent = !isTabSuperseded() || (isReload && isTabCasting());
  if (
    content &&
    isCurrent &&
    ("code" in content || (isReload && isThisElection(content.finalState)))
  )
    return content;
  clearTab();
  return null;
}

/** The next election may be published at the same URL. */
function isThisElection({ view }: SessionState): boolean {
  return "receipt" in view && view.receipt.fileContent.includes(base64.encode(manifest.digest));
}

export function saveTab(member: Member, content: TabContent): void {
  if (loadCurrentTag() === null) setCurrentMember(member);
  saveRecord(content);
}

export function clearTab(): void {
  tabRecord = null;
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
  if (!member) saveLatestCastId(null);
  if (member && tabRecord) saveRecord(tabRecord.content);
}
