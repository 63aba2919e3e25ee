# K180: a root's handover is lost

Two model testers found it by reading, and we reproduced both forms in simulation. Gateways repeat their tickets within 3 s, but the hold and the measured waits were lost.

**Causes.** One ticket that failed verification, as at a root that lacks a reissue, ended the whole message. And a full lobby's tickets exceeded the peer frame of 8 MiB.

**Fix.** The root reports an invalid ticket after it has processed the others. A handover has at most 1,500 tickets, more than the largest reserve.

**Tests.** `tests/simulation/test_handover.py`.

**Cost.** Any further tickets reach the new root up to 3 s later, without their measured waits.
