/** Keeps the voting code for this tab only, so that a reload can resume the cast. */

const STORAGE_KEY = `ruvera-code:${new URL(".", location.href).pathname}`;

/** Moves the code of a personal link out of the address bar, and returns it. */
export function takeLinkCode(): string | null {
  const code = new URLSearchParams(location.hash.slice(1)).get("code");
  if (code !== null) history.replaceState(null, "", location.pathname + location.search);
  return code;
}

export function loadCode(): string | null {
  try {
    return sessionStorage.getItem(STORAGE_KEY);
  } catch {
    return null;
  }
}

/** Stores `code`, or erases the stored one if it is null. */
export function storeCode(code: string | null): void {
  try {
    if (code === null) sessionStorage.removeItem(STORAGE_KEY);
    else sessionStorage.setItem(STORAGE_KEY, code);
  } catch {
    // The browser blocks site data. The worker detects that too, and tells the voter.
  }
}
