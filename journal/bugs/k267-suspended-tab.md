# K267: behind a suspended tab, a second tab's outcome took over 5 minutes

- **Found by** a model tester, in Chromium: "No receipt" came 346 s after the click.
- **Cause.** The wait for the lock counted from the second tab's opening.
- **Fix.** The waiting tab takes the lock when the stored cast is 291 s old, as its button does, and looks up the outcome.
- **Rejected.** A shorter wait would say "No receipt" without a look-up, and leave only seconds to press that button.
- **Test.** "a second tab takes over once the first tab has missed the cast's deadline" in `web/tests/browser/recovery.test.ts` failed before.
- **Open.** A tab that is opened after that deadline still waits up to 285 s, and offers the button. The test marked `test.fails` beside the one above shows it.
  When that wait ends, the tab asks for a status without having loaded the state, and logs "the device state has not been loaded".
  In 2 of 9 runs its heading was then "No receipt: something went wrong" instead of "No receipt: please vote again". That is a race, so no strict test shows it.
  Our first test waited for the second heading, and hung in 3 of 12 runs. It now observes the lock.
