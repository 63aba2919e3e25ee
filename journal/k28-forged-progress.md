# K28: forged answers to a successor's poll

An earlier review by a model found it, in simulation. `Progress` is unsigned, and any server may claim to be a member's gateway.

**Fixed part.** Forged claims of a release, or of another roster size, kept the successor from dissolving a cluster in which nobody had released.
After 8 s it now dissolves if a dissolve quorum of the opening's voters have each denied a release. A forgery cannot hide those answers, and the
devices still decide whether to sign. `test_forged_answers_do_not_keep_a_cluster_without_a_release_from_ending` failed before. It costs nothing without forgeries.

**Open.** Forged denials make a successor dissolve a cluster in which half have released, which exposes all. That test is expected to fail.
The fix is a signature on `Progress`, with the keys that verify it. It changes the frames of both devices, and we did not attempt it.
Accomplices who fill a cluster and leave are [K1](k1-exposed-voters.md).
