# K176: three wrong screens

**Found.** A model tester saw the first once, and read the others.

**Cause.** A cast that was resumed on a final site said "not saved yet" until its deadline. Blocked storage said "You have no receipt yet",
also to a counted member. `zh-TW` selected the first `zh` translation.

**Fix.** The site's certificate ends the cast. The storage text leaves the outcome open. A translation in the language's likely script comes
first.

**Test.** `closing.test.ts`; "blocked site data" and "prefers a translation in the script" in `pages.test.ts`.

**Cost.** One message needs a new translation.
