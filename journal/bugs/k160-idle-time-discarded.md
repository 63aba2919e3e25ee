# K160: a shared phone skipped the owner question

**Found.** A model tester, in Chromium. A page that was left on "Opening your ballot" for over 10 minutes showed the ballot, and the next
person cast under its code.

**Cause.** The timer kept a callback from before the member was known. Each change of screen also restarted it, both directly and by
focusing the heading.

**Fix.** One timer calls the latest callback, and only the member's input restarts it.

**Test.** "a ballot that opens after 9 (11) idle minutes" in `shared-device.test.ts`.

**Cost.** A member who waits for the opening for 10 minutes answers the question.
