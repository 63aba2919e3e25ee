# K104: the final site failed once the next election ran

**Found.** A model tester. With another election on the same hosts, a counted member saw `wrong_election` instead of the receipt in
`final/`.

**Cause.** The servers' refusal won the race against the final files.

**Fix.** After a refusal for another manifest or protocol version, the final files decide if the site has them.

**Test.** The end of `closing.test.ts`.

**Cost.** None. A published site needs a new build for the fix.
