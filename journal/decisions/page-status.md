# What the pages say about times and servers

Nothing here was measured under load: the costs below are reasoned.

## Following the schedule

**Problem.** Only an idle ballot had a connection that reports the period. The code screen asked once,
and only if the device's clock was outside the manifest's period. A cast and "Voting has closed" never
learned of an extension.

| Option | Verdict |
| --- | --- |
| Keep a voting connection on every screen | The code screen has no member, and refused members would occupy gateway sessions. |
| Poll `/v1/status` on every screen | One more TLS handshake for every ballot, and one server could close a member's ballot. |
| Poll only where no connection reports, and treat the answer as a hint | Chosen. |

The code screen and the failure screens poll at once, a cast after 10 s, and an open ballot after
10 minutes, or 10 s outside the open period. A member who follows a link and is saved within 10 s polls
nothing. The receipt and the admission queue show no time instead of polling. For an idle member a
differing answer only reopens the voting connection, whose Welcome is verified.

## Finding a server

**Problem.** The status page asked three servers. With 3 of 8 down, about 5% of loads reported an outage.
Three isolated servers gave a false "interrupted" in the same way.

Asking all would send 200 requests for each reader in an outage. The page asks 16 distinct servers in
batches of 1, 2, 4 and 9, which is every server of a small deployment. It stops after three refusals, so
overload is not amplified. For the same reason only busy servers keep the backoff of up to 120 s. Dead
ones are retried every 10 to 12.5 s.

## "Admitted in the grace"

**Cause.** `grace_ballot_count` counts the ballots of clusters that open after `GraceStarted`, and the
lobby holds the last timely casts until after the closing time on purpose. Counting by the time of the
cast would need a device's or a gateway's unverifiable statement in the ledger. The count stays, and its
label now says what it is. The label has a new key, so that stored translations lose the old claim.

## Unknown outcomes: built and removed

Commit 970b623 had two screens for a dealt ballot that met the refusal `closed` or `wrong_code`, which
said that the outcome was unknown. The device now accepts these refusals only from `f + 1` servers, each of
which states that no open cluster holds the voter. The screens would have left such a member in doubt for
ever, and repeated the device's logic. The page shows the device's outcome and adds none of its own.

## The record on the final site

A required `--record-url` would break the documented command, and an optional one would leave the
default site without a link. So the default copies the record into `final/`, and the option replaces the
copy: for 2,000,000 ballots it has 2.6 GB, which some static hosts refuse.
