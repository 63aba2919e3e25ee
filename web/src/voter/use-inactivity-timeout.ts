import { useLayoutEffect, useRef } from "preact/hooks";

// Twice the longest cast, so that it never expires while a member waits for an outcome.
const INACTIVITY_TIMEOUT_MS = 600_000;
const CHECK_INTERVAL_MS = 1000;
const INPUT_EVENTS = ["pointerdown", "click", "keydown", "wheel", "focusin"];

/** Calls `onTimeout` after INACTIVITY_TIMEOUT_MS without input. */
export function useInactivityTimeout(onTimeout: () => void): void {
  const latestCallback = useRef(onTimeout);
  latestCallback.current = onTimeout;
  useLayoutEffect(() => {
    // Timers and the monotonic clock stop while a device sleeps, but the wall clock does not.
    let lastInputMs = Date.now();
    const checkTimeout = () => {
      if (Date.now() - lastInputMs < INACTIVITY_TIMEOUT_MS) return;
      lastInputMs = Date.now();
      latestCallback.current();
    };
    const recordInput = ({ type, target }: Event) => {
      checkTimeout();
      // Each new screen focuses its own heading.
      const isOwnFocus = type === "focusin" && target instanceof HTMLElement && target.tabIndex < 0;
      if (!isOwnFocus) lastInputMs = Date.now();
    };
    const timer = setInterval(checkTimeout, CHECK_INTERVAL_MS);
    for (const type of INPUT_EVENTS) addEventListener(type, recordInput);
    return () => {
      clearInterval(timer);
      for (const type of INPUT_EVENTS) removeEventListener(type, recordInput);
    };
  }, []);
}
