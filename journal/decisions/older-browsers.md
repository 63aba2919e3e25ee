# Browsers without Ed25519 and X25519

**Problem.** Over 2% of phones could not vote: browsers before Chrome 137 lack the curves in
WebCrypto, and iOS before 17.4 lacks `AbortSignal.any`.

**Options.** One ballot with 2 options, 25 members and 200 servers, in Chromium at 4x CPU
throttling; median of five, on a machine with other load:

| Curves | Open, ms | Deal, ms | Receipt, ms | Total, ms |
| --- | --- | --- | --- | --- |
| WebCrypto | 157 | 113 | 65 | 907 |
| noble | 665 | 298 | 451 | 1,833 |

Using noble everywhere would be one code path, but doubles the computation, and clustermates wait
for the deal. So each key falls back to noble if WebCrypto cannot import it. That rule also
replaced the special case for seeds that WebKitGTK rejects. The cost is that such a browser signs
with the member's key in variable-time JavaScript.

Two small polyfills supply `AbortSignal.any` and `timeout`. Web Locks have none, since one live
join for each member depends on them. By its APIs, the page now needs Chrome 100, Firefox 97 or
iOS 15.4. The oldest browser that we ran is Firefox 102.15, which lacks both curves and
`AbortSignal.any`: it passed the test of `other-browsers.test.ts` once, through geckodriver.

**Test drivers.** Debian 12 has no geckodriver. Playwright's BiDi mode failed on stock Firefox with
`emulation.setMediaFeaturesOverride: unknown command`, also with every emulation disabled, so the
tests use Puppeteer for it. WebKitGTK takes five plain WebDriver requests. Its test timed out once
for an unknown cause, when the bundle may have been older than the servers' frames, and passed the
next 11 runs after a rebuild.
