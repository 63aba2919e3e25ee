# K311: a cold start waits 60 s for a mirror's offer

- **Symptom.** In seed 9300113 of the scenario `standing` at f7eb26d, all nine servers crashed and trustees failed at random. The election was not open 30 s after the faults healed.
  The servers had 305 entries and a certificate of 304, and a trustee had shown a commit of all 305. Nothing was lost.
- **Cause.** Only an upload merged a mirror's commit. An offer that arrived before `may_merge_entries` was remembered as missing, and its mirror then stopped. The servers waited for entries that they had.
- **Fix.** Each poll adopts a remembered certificate if the log has its prefix, under the conditions of an upload: `may_change_log`, `may_merge_entries` and `is_missing`.
  Anyone could cause the same step by repeating the offer, so no safety condition changes.
- **Rejected.** Treating such an offer as not missing would start without the certificate, and a recovery could then drop receipted entries.
- **Test.** `tests/trustee/test_interrupted_offer.py`. The start took 68.6 s before the fix, and now takes under 15 s.
