/** The default limit between the clicks of a double click on Windows and macOS. Phones allow less. */
export const DOUBLE_TAP_INTERVAL_MS = 500;

let resumeTimer: ReturnType<typeof setTimeout> | undefined;

/** Keeps the second tap of a double tap from the control that the first one moves under it. */
export function suspendPointerEvents(): void {
  const { style } = document.body;
  style.pointerEvents = "none";
  clearTimeout(resumeTimer);
  resumeTimer = setTimeout(() => (style.pointerEvents = ""), DOUBLE_TAP_INTERVAL_MS);
}
