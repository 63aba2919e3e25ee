# K267: behind a suspended tab, a second tab's outcome took over 5 minutes

- **Found by** a model tester, in Chromium: "No receipt" came 346 s after the click.
- **Cause.** The wait for the lock counted from the second tab's opening.
- **Fix.** The waiting tab takes the lock when the stored cast is 291 s old, as its button does, and looks up the outcome.
- **Rejected.** A shorter wait would say "No receipt" without a look-up, and leave only seconds to press that button.
- **Test.** "a second tab takes over once the first tab has missed the cast's deadline" in `web/tests/browser/recovery.test.ts` failed before.
- **Cost.** A tab that is opened after that deadline still waits, and offers the button.
