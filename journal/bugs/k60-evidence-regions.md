# K60: evidence stayed in two regions while a third was live

- **Found by** a model tester of 0.4.0, with one of four large regions down.
- **Cause.** The backup was chosen among all servers, its substitute was the next index in any region, and only the scan at the loss made substitutes.
- **Fix.** `list_current_holders` draws substitutes from the cluster ID, first in a region without a copy. Each commit and each scan use it.
  It depends on the servers that are down for 60 s, not on the live list, so a brief failure moves nothing.
- **Test.** `test_copies_span_the_three_live_regions_while_the_fourth_is_down` in `tests/node/test_evidence_repair.py`.
- **Left.** The third copy follows 60 s after a region's loss. A holder that returns within every 60 s gets no substitute, and fetches its own copies.
- **Cost.** While a region is down, substitute copies cross regions. We did not measure that traffic.
