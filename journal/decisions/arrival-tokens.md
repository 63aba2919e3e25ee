# Arrival tokens

## Problem

The [drain](drain.md) admits voters whom some gateway saw before close. At first the servers kept those
voters in a log, and exchanged it through the leader from 20 s before close. That passed every test at 3 to
25 servers. Its first run at 200 servers (`df0ed78`, 800,000 casts a minute) **stopped the election**:

- About 405,000 receipts a minute were issued until the exchange began (one device host's count, scaled).
- Within 3 s of that the leader was replaced, and 63 elections followed. Each new term restarted the exchange.
- Almost no receipt was issued for 3 minutes. We stopped the run, so its count was not checked.

The leader sent up to 8,192 voters to each of 200 servers every second, about 16 MB/s by calculation. We
had seen this risk, and filtered out the voters whom the ledger reserves. That missed the case that
matters: under overload most voters in the log are not reserved. The run cost 110 core-hours.

## Options

| Option | Judgement |
| --- | --- |
| Limit the leader's rate | Not built. Under overload the exchange would never finish. |
| Gossip, or home servers for each voter | Not built. More packets on every server, or an asynchronous admission. |
| **The gateway signs a token, and the device carries it** | No storage and no message between servers. It also works at once, and when the signer never returns. |

A token costs a signature and a frame, so it is sent at once only in the last 20 s. With 10 s, the test of a
power loss 8 s before close refused a voter who had waited under 2 s. The same gap remains for an outage of
every server that starts earlier than 20 s before close and within 1.5 s of a cast.

The log also told the last lobby which slow devices a failed gateway had. Each gateway now reports its 16
slowest, at an interval that grows with the server count. The reports of expected voters and the requests to
extend the drain got bounds too.

**Lesson.** Anything that all servers send to one needs a bound that is independent of the load.
