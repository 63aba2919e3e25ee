# K749: screens ignored a cancellation

Two model testers found it in Chromium. An open receipt still said "it will be counted". The code screen said that voting had closed on a future date. With only the final files, a link offered the ballot.

**Cause.** The page reduced the election's state to a period, in which "cancelled" was "closed". Only a voting connection could report a cancellation, and a receipt has none. The final files were not consulted for 15 s before the closing time, while the ballot appears after 4 s.

**Fix.** The polled state includes a cancellation, from `f + 1` servers or the final files, and [one function](../decisions/screen-state.md) applies it to every screen. Receipts poll too, until the result. A page without a status asks for the final files after 3.5 s.

**Tests.** `web/tests/browser/open-screens.test.ts` and `web/tests/unit/screen-state.test.ts`.

**Cost.** A receipt that stays visible for 30 s polls the status, at the interval that the server asks for. If the site's host takes over 0.5 s, the ballot shows until it answers.
