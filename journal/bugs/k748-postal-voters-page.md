# K748: a postal voter's page was out of date, or called the code revoked

Two model testers found it in Chromium. After an extension, the page showed the original closing time. After the result, it still asked for the paper ballot. With the final files, it said that the code was revoked or replaced.

**Cause.** Servers refuse a postal voter before any Welcome, and the page let that refusal's empty schedule replace the servers' reported one. The text ignored the period. The final files listed a postal voter like a revoked one.

**Fix.** A refusal without a period leaves the reported schedule in force. After the closing time, the [screen's state](../decisions/screen-state.md) has another text. Each `final/voters` file lists its `postal_voters`, whom the public record already names.

**Tests.** `web/tests/browser/open-screens.test.ts`, `web/tests/unit/screen-state.test.ts`, `web/tests/unit/final-lookup.test.ts` and `tests/audit/test_publication.py`.

**Cost.** One optional field in the final files. Files of an earlier release give the old text until `ruvera certificate --site` is repeated.
