/** What keeps the page running from the first answer to the end of a cast. */

import { useLayoutEffect } from "preact/hooks";

/** While the component is mounted, no link of the header unloads the page. */
export function useHeaderLinkGuard(): void {
  useLayoutEffect(() => {
    const controller = new AbortController();
    const links = document.querySelectorAll<HTMLAnchorElement>("header nav a");
    for (const link of links) {
      if (link.hasAttribute("aria-current")) {
        link.addEventListener(
          "click",
          (event) => {
            event.preventDefault();
          },
          { signal: controller.signal },
        );
      } else {
        link.target = "_blank";
      }
    }
    return () => {
      controller.abort();
      for (const link of links) link.removeAttribute("target");
    };
  }, []);
}

/** Asks the member before the page closes, while the component is mounted. */
export function useUnloadConfirmation(): void {
  useLayoutEffect(() => {
    const confirmUnload = (event: BeforeUnloadEvent) => {
      event.preventDefault();
      // eslint-disable-next-line @typescript-eslint/no-deprecated -- Chrome before 119 requires it.
      event.returnValue = true;
    };
    addEventListener("beforeunload", confirmUnload);
    return () => {
      removeEventListener("beforeunload", confirmUnload);
    };
  }, []);
}

/** Keeps the screen on while the component is mounted, since a locked phone suspends the page. */
export function useWakeLock(): void {
  useLayoutEffect(() => {
    const locks: Promise<WakeLockSentinel | null>[] = [];
    // The browser releases the lock whenever the page is hidden, and may refuse it to save power.
    const requestLock = () => {
      if (document.hidden || !("wakeLock" in navigator)) return;
      locks.push(navigator.wakeLock.request("screen").catch(() => null));
    };
    requestLock();
    document.addEventListener("visibilitychange", requestLock);
    return () => {
      document.removeEventListener("visibilitychange", requestLock);
      for (const lock of locks) void lock.then((sentinel) => sentinel?.release());
    };
  }, []);
}
