# K480: a double tap on "Cast my ballot" could clear the page

- **Found by** a model tester, in WebKit: after a double click the page asked for a voting code, and never said that the ballot was deposited. It was counted.
- **Cause.** With near servers a deposit is proven in about 0.25 s. "Finish and clear this page" then lies where the cast button was, and took the second click.
  Likewise, the second tap on "Review my choices" could reach a "Change" link, or an option of an incomplete question.
- **Fix.** The page takes no pointer events for 500 ms after either button. Keys still work, since the heading takes the focus.
- **Rejected.** A guard on each button of the following screens, which a new button would miss.
- **Test.** "the second tap of a double tap reaches no control of the next screen" in `web/tests/browser/many-questions.test.ts`.
