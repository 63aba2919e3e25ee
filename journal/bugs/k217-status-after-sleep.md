# K217: after a sleep, the status page showed the old phase for 20 s

- **Found by** a model tester, in Chromium, with a device that woke without a network.
- **Cause.** A snapshot became stale only when a search failed. Where a sleep stops timers, even the search began up to 10 minutes late.
- **Fix.** The wait also follows the wall clock. If a poll is over 5 s overdue and gets no answer within 2 s, the snapshot is marked as stale.
- **Test.** "marks the status from before a sleep as stale, although timers stopped" in `web/tests/browser/status-page.test.ts`.
- **Cost.** A timer each second. On a slow link, a tab that becomes visible may briefly say that no server answers.
