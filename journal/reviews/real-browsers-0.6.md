# The reference ballot in real browsers

A model that had written none of the page ran one election through the users' commands alone: `roll import`, `manifest create`, five unpatched servers, four trustees and `page serve`, all on
loopback. The ballot had 13 motions and up to 7 of 26 candidates, the roll 1,500 members, and the grace its default of 260 s. The other voters used the library.

| Browser | Width | Input |
| --- | --- | --- |
| Chromium 156 | 360 px, as a phone | Touch; keyboard |
| Firefox 153 ESR | 360 px | Mouse; keyboard |
| WebKitGTK 2.50 | 447 px, although 360 were requested | Mouse; keyboard |

The browser's own input events chose random answers. Each pointer run also tried an eighth candidate. Both "Review my choices" and "Cast my ballot" were activated twice in each run, and
the review was compared with the intended answers.

## Results

| Case | Chromium | Firefox | WebKit |
| --- | --- | --- | --- |
| Alone: "deposited" is shown, s after the click | 0.28, 0.24 | 0.24, 0.24 | 0.28, 0.30; once never (K480) |
| All processes stopped 3 s after the click, and continued 111 to 149 s later | "Your ballot is saved", as soon as its set existed | The same, after 0.5 s | The run of K480: the page was cleared |
| Killed 3 s after the click | Counted | Counted | Counted |
| The link in a new profile, before others voted | "No receipt yet" | The same | The same |
| The link in a new profile, afterwards | The receipt | The receipt | The receipt |
| In a peer cluster, among 12 voters a second: receipt, s after the click | 0.6 | 0.8 | 2.1 |

All 1,064 ballots were counted, 97 of them as deposits and 14 from the browsers. **Each of the 65 counts equalled the plain count of the recorded answers.** All five servers gave that result.
`ruvera verify` accepted the record and the five receipts that were saved from new profiles. No server logged a warning. No page was wider than its window, no double activation cast from the ballot's
screen, and eleven screenshots showed no defect.

## Findings

- **[K480](../bugs/k480-double-tap-clears-the-page.md), fixed.** The second tap on "Cast my ballot" could clear the page.
- **[K267 and K481](../bugs/k267-suspended-tab.md), fixed.** The suite's log showed the internal error of a tab that opens late.
- **A wrong test.** "A member with a fallback deposit who stays" timed out once under load. The lobby had seated the browser with the first 11 of 19 further voters, as it should, and the test waited for the
  receipts of the other 8. It now casts 11, and asserts the same.
- **Another wrong test.** "Casts on the connection that it opened ten minutes earlier" advanced a fake clock by minutes during one real WebCrypto call, and failed 4 of 9 loaded runs
  with the longer warm-up. It now waits for the preparation first, asserts the same, and passed 24 of 24.
- **As designed.** The seven lone deposits stayed in the reserve while 12 later voters got receipts from a cluster. Their set formed about 150 s after the first. One WebKit voter in heavy traffic was asked for a
  deposit, which was counted at the latest after the close.
- Firefox's console reported a failed WebSocket to one server in the new profiles. The page showed the right outcome each time.

`web/tests/browser/other-browsers.test.ts` now keeps the frozen case for Firefox and WebKit, with the production site over HTTPS. It passes in both, so a thawed WebKit shows its receipt too.

Not run: Safari, a phone, a screen reader, or a network with delay. A stopped process keeps its sockets, whereas a phone may close them.
