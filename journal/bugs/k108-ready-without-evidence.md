# K108: `/readyz` allowed the wipe of the last copy of evidence

- **Found by** a model tester. The only source crashed for 5 s while an empty server rejoined. All were ready, the next disk was replaced, and the proofs of 40 ballots were lost.
- **Cause.** A failed search counted as complete if the silent server was not live at that instant.
- **Fix.** Only a server that has been down for 60 s is excused. If it returns while evidence is missing, this server is not ready until it has searched again.
- **Tests.** The two on readiness in `tests/node/test_evidence_repair.py`.
- **Cost.** With evidence missing and a server down, readiness takes up to 90 s longer.
