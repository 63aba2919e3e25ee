/** Mounts one VoterApp for each member. Unmounting it discards its screens and its worker. */

import "../polyfills.ts";
import { renderPage } from "../ui/layout.tsx";
import { translate } from "../ui/translation.ts";
import { VoterApp } from "./app.tsx";
import {
  clearTab,
  isTabCasting,
  isTabSuperseded,
  restoreTab,
  setCurrentMember,
  type TabContent,
  takeLinkCode,
} from "./tab-storage.ts";

let mountCount = 0;

function mountApp(
  content: TabContent | null,
  { isRestored = false, wasSuperseded = false } = {},
): void {
  renderPage(
    "vote",
    <VoterApp
      key={++mountCount}
      {...{ content, isRestored, wasSuperseded }}
      onCleared={resetApp}
    />,
  );
}

function resetApp(wasSuperseded = false): void {
  clearTab();
  mountApp(null, { wasSuperseded });
}

function restoreApp(isReload: boolean): void {
  const content = restoreTab(isReload);
  mountApp(content, { isRestored: content !== null });
}

function resetIfSuperseded(): void {
  if (isTabSuperseded() && !isTabCasting()) resetApp(true);
}

function isReload(): boolean {
  const [navigation] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  return (
    navigation?.type === "reload" || ("wasDiscarded" in document && document.wasDiscarded === true)
  );
}

// A personal link that opens in a tab that already shows this page changes only the fragment.
addEventListener("hashchange", () => {
  // The browser's own prompt at the reload would not report that the member has cancelled it.
  if (isTabCasting() && !confirm(translate("casting.leave"))) {
    takeLinkCode();
    setCurrentMember(null);
  } else {
    renderPage("vote", null);
    location.reload();
  }
});
// The back/forward cache keeps the document and the heap as they are after this event.
addEventListener("pagehide", () => {
  renderPage("vote", null);
});
addEventListener("pageshow", (event) => {
  if (event.persisted) restoreApp(false);
});
addEventListener("storage", resetIfSuperseded);
// A frozen tab may miss the storage event.
document.addEventListener("visibilitychange", resetIfSuperseded);

const linkCode = takeLinkCode();
if (linkCode === null) {
  restoreApp(isReload());
} else {
  // The link may be that of the tab's own cast. Its `castId` matches no other member's state.
  const content = restoreTab(true);
  const castId = content && "code" in content ? content.castId : undefined;
  clearTab();
  mountApp({ code: linkCode, isCasting: false, castId });
}
