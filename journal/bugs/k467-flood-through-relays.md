# K467: one follower could starve every submission

- **Found by** a model's review of the batchers. The relays had the same fault.
- **Symptom.** On five simulated servers, one follower sent large entries to the leader and to one peer. An honest follower's entry had not committed after 25 s, and the honest leader was deposed.
  With the direct flood alone, it committed after 4.7 s. On 25 servers, a burst through the nine endorsers of a surge took all 8,192 entries of the queue.
- **Cause.** The leader limits each sender to `1 / (f + 1)` of its queue, and charged a forwarded entry to the relay or batcher. Those forward for anyone, so one server could use the shares of many.
- **Fix.** All forwarded entries have one share, of a quarter. The direct shares are smaller, so that `f` of them and that quarter leave room. The same entry now commits after 6.3 s.
- **Second fix.** Each sender could exceed its share by one payload of 272 KB, so eight of them still filled the queue. The payload now counts before it is admitted.
  From an `f` of about 90, a share is smaller than the largest payload, so a sender without an uncommitted entry is exempt from the limit on bytes. The test covers `f` up to 249, the maximum.
- **Tests.** `test_flood_through_relays_starves_no_submission`, which fails without the fix, and `test_malicious_and_forwarding_senders_leave_room_in_the_queue`, in `tests/consensus/test_censorship.py`.

| Option | Assessment |
| --- | --- |
| **One share for all forwarded entries** | No message changes. A flood can delay a forwarded entry until its direct retry, after 5 s. |
| Charge the origin that the forwarder names | Not built. It changes a message, and a malicious forwarder could use up the share of an honest server. |
| Limit each sender at the forwarder | Not built. Any follower acts as a relay, so the limits would add up. |

**Cost.** At most 2,048 forwarded entries are uncommitted, which is 2.5 s at 800 a second. Further ones wait for a retry.

**Limit.** The queue is served in order, so a flood still delays every entry, and fills the ledger ([K21](k21-ledger-growth.md)). The delay from `f` flooding servers among 200 is not measured.
