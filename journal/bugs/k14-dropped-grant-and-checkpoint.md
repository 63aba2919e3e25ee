# K14: a dropped grant or checkpoint could spoil the record

Suspected by a model review of 0.4.0. Both need a recovery and a malicious server. Each cause is shown by a test; neither was run on real processes.

- **Grant.** An attester accepted a roster with a code that was issued after the opening. Its attestation covers only earlier amendments, so it stayed valid when a
  recovery dropped that grant, and `verify` would refuse the evidence. Attesters now refuse such a roster, which no honest lobby builds.
  Test: `tests/node/test_evidence_after_recovery.py`.
- **Checkpoint.** The export's median compared only sizes. A checkpoint with another root of the same size no longer supports a candidate.
  Test: `test_dropped_checkpoint_of_the_honest_size_is_not_exported` in `tests/admin/test_malicious_server.py`. A dropped checkpoint whose size lies between those of two honest
  servers still fails that export, which can be repeated once they agree.

**Cost.** An attester reads each member's amendment history. An export needs further answers if two checkpoints of one size differ.
