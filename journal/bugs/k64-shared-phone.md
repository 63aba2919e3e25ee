# K64: one member cast under another's code

**Found.** A model tester, on 0.4.0. B opened a link during A's cast. A's tab later offered "Vote again" without a question. Cancelling
"Leave site?" also left B's code in A's address bar.

**Cause.** A casting tab is exempt from clearing, and then recorded B's tag as if it had seen no change. The browser does not tell a page
that a reload was cancelled.

**Fix.** A tab that finds the tag changed asks whose code it holds before any outcome or cast. Confirming clears the other member's tabs.
Clearing A's tab instead would have hidden "vote again" from A. For a link in a casting tab, the page itself asks; if the member declines,
it drops the code and asks for the owner later.

**Test.** `shared-device.test.ts`, "a cast that ends after the next member's link was opened" and "a link that is declined during a cast".

**Cost.** One more message to translate.
