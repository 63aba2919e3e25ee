# K267: behind a suspended tab, a second tab's outcome took over 5 minutes

- **Found by** a model tester, in Chromium: "No receipt" came 346 s after the click.
- **Cause.** The wait for the lock counted from the second tab's opening.
- **Fix.** The waiting tab takes the lock when the stored cast is 291 s old, as its button does, and looks up the outcome.
- **Rejected.** A shorter wait would say "No receipt" without a look-up, and leave only seconds to press that button.
- **Test.** "a second tab takes over once the first tab has missed the cast's deadline" in `web/tests/browser/recovery.test.ts` failed before.
- **A tab that opened after that deadline** still waited up to 285 s, because two tabs must not take turns forever. It now takes the lock at once, unless it has
  itself just lost it. The test named K267 beside the one above checks both tabs' outcomes, and that only one takes over. It failed before.
- **K481.** A tab whose wait had ended asked for a status without having loaded the state, which `persistStep` refused even for a step without a state.
  In 2 of 9 runs its heading was then "No receipt: something went wrong". Now only a write needs the store. The test named K481 is in `web/tests/unit/voter.test.ts`.
