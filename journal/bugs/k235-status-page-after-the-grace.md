# K235: after the grace, the status page said that members can still cast

- **Found by** a model tester, while the close waited for an extension after an outage.
- **Cause.** The period stays `grace` during that wait, with no time remaining.
- **Fix.** The page gives no such advice when no time remains.
- **Test.** "claims nothing unknown" in `web/tests/browser/status-page.test.ts`.
- **Cost.** None.
