# K251: a resumed page said "No receipt: please vote again" after the count

- **Found by** a model tester, by reading. Reproduced in Chromium with the servers stopped and the final files delayed by 0.5 s.
- **Cause.** The certificate ends a resumed cast as if it had expired ([K176](k176-three-page-statements.md)). The page showed that outcome until the final files had given the real one.
- **Fix.** If the site has its certificate, the page shows "Loading" instead, and no ballot either.
- **Test.** `web/tests/browser/closing.test.ts` now requires the final outcome to be the first, and failed before.
- **Cost.** After the closing time, "No receipt" waits for the request for the certificate, at most 20 s from the page's opening.
