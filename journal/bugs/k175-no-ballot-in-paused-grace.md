# K175: "Vote again" showed no ballot during an outage in the grace

**Found.** A model tester, by reading; the tests below reproduce it.

**Cause.** Without a server, the page showed the ballot only before the closing time. The member then had only the lobby's hold in which to
choose.

**Fix.** A member who began in time gets the ballot for as long as a paused grace can last. The servers still decide the cast.

**Test.** "a member who began in time gets the ballot" in `pages.test.ts`.

**Cost.** None.
