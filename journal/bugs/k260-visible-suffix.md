# K260: the page showed the characters that it then asked for

- **Found by** a model tester, in Chromium. After a reload or another member's link, the loading and casting screens said "Code ending in XXXX" to the next user.
- **Cause.** Only the question's own screen hid the suffix, and those screens precede it.
- **Fix.** The application hides it on every screen until the owner is confirmed.
- **Test.** "a running cast hides the suffix" in `web/tests/browser/wrong-owner.test.ts` failed before.
