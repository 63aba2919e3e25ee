# L18: a page that is reloaded after its deal makes no fallback (open)

If its cluster then fails, the member must choose again, and one who has left is not counted.

**Cause.** The deal erases the join's remainder, so a fallback needs a new join, and thus the choice. The page never stores the choice, since a browser cannot erase what it wrote.

**Not built.** The page could build the fallback before its deal, and store it: it is encrypted to the trustees. That puts a second ballot and a deposit into every cast before the deal's deadline, and changes both devices. Storing the choice would break the promise that it stays in memory.

**Test.** An expected failure in `web/tests/unit/deposit.test.ts`.
