# K264: the last roster did not use a reported voter as a companion

- **Found by** a model, in seed 5005116 at 7531ba2, with honest servers. Twelve unexposed voters were counted with two exposed ones, although they balance three.
- **Cause.** One of the twelve had a report. A roster's exposed voters were chosen for its reliable members alone, and the reported voter was added afterwards.
- **Fix.** A last roster then also takes the once exposed voters whom its unreliable members balance. They get the last positions, so the coordinator trims them first if such a companion does not deal.
  The set must be balanced as before. The seed passes, but counts no more voters, since its dealer is reported again.
- **Tests.** `tests/simulation/test_last_companions.py` counted two of three before. `test_added_exposed_voters_displace_no_member_of_a_last_roster` is in `tests/node/test_seating.py`.
- **Cost.** A trimmed voter gets an absence. We left out twice exposed voters, who would need a search of all waiting voters for each roster.
