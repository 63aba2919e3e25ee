# K159: an export never finished on a slow link

- **Found by** a model tester, as a lead; reproduced on real processes. At 300 kbit/s, shared with the servers' own traffic, a record of 3.3 MB was unfinished after 700 s.
- **Cause.** 64 requests and their hedges shared the link, so that none finished within its 30 s.
- **Fix.** The limit of [K151](k151-repair-on-slow-links.md), with the hedge delay as its threshold. That export took 437 s. In one run each, 1 Mbit/s took 46 s instead of 77 s,
  4 Mbit/s 19 s instead of 15 s, and an unlimited link 2 s as before.
- **Test.** `test_export_adds_no_requests_while_the_answers_are_slow` in `tests/audit/test_export.py`.
- **Cost.** An export starts with 2 concurrent requests, not 64, and took 4 s longer at 4 Mbit/s. It stays at 2 if each answer takes over 1 s.
