# K28: forged answers to a successor's poll

An earlier review by a model found it, in simulation. `Progress` is unsigned, and any server may claim to be a member's gateway.

**Fixed part.** Forged claims of a release, or of another roster size, kept the successor from dissolving a cluster in which nobody had released.
After 8 s it now dissolves if a dissolve quorum of the opening's voters have each denied a release. A forgery cannot hide those answers, and the
devices still decide whether to sign. `test_forged_answers_do_not_keep_a_cluster_without_a_release_from_ending` failed before. It costs nothing without forgeries.

**Forged denials.** They made a successor dissolve a cluster in which half had released, which exposed all. A gateway now attaches with the member's join header and the `Hello` signature that names
that gateway. The successor ignores `Progress` on any other route. `test_forged_answers_do_not_split_a_cluster_in_which_half_have_released` fails in all seven cases without that check.
It costs about 250 bytes in each attachment, and up to two signature checks for each answer. Devices of 0.4.0 already make the signature.

**Why not a signed `Progress`.** We did not build it. Servers would have to refuse older devices, or a forger would pose as one. And it would stop only the member's own gateway, which needs no forgery:
it can ask its devices to dissolve, or withhold their frames.

**Open.** That gateway can still split a cluster, and `test_gateway_of_all_members_cannot_split_their_cluster` is expected to fail. A successor without the roster also believes the gateway of a member's earlier join.
Accomplices who fill a cluster and leave are [K1](k1-exposed-voters.md).
