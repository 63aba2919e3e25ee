# K66: a rehearsal's server denied real ballots

**Found.** A model tester, on 0.4.0. One of four servers still ran a rehearsal with the same keys. `receipt` and `helpdesk` believed its
`no_receipt`.

**Cause.** The pinned certificate identifies the server, not the election. Errors and `/v1/voted` named no manifest.

**Fix.** Every response has the header `Ruvera-Manifest`, and both clients skip a server with another value or none. A request header would
not do, since an old server ignores it. The status already has the digest in its body. In the same situation, `f + 1` such servers could end
a cast with `wrong_election`. That refusal now needs so many servers that no quorum is left, or 16.

**Test.** `test_denial_for_another_election_is_ignored`, `test_unproven_refusal_needs_more_servers_than_may_lie` and `agreement.test.ts`.

**Cost.** A 0.5.0 client gets only the status from a server of an earlier release.
