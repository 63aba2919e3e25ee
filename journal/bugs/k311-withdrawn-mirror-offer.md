# K311: a cold start waits 60 s for a mirror's offer

- **Symptom.** In seed 9300113 of the scenario `standing` at f7eb26d, all nine servers crashed and trustees failed at random. The election was not open 30 s after the faults healed.
- **Trace.** Servers had fetched 305 entries from a peer, of which 304 were committed for the one that reported. A trustee had shown a commit of all 305. With a longer timeout in the harness, the ledger
  resumed 59 s after the healing, which is `MAX_STALLED_POLLS`, with 305 entries. The seed then passed every check, so nothing was lost.
- **Probable cause, not verified.** The trustee was wiped or restored after its offer, and never uploaded again. An offer that arrives before `may_merge_entries` is remembered, but its certificate is not adopted later.
- **Option, not built.** Adopt a remembered certificate once merging is allowed and the log has its prefix. That changes consensus, so it needs the model checker and a directed test.
- **Test.** None. The seed's schedule has shifted, and it passes at 377ec96.
