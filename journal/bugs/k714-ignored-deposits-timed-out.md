# K714: five voters who stayed were uncounted in one seed

**Traced to K707.** A model found it in one of 1,200 fresh seeds of 0.6.0: `--first-seed 98300512 --scenario attacks --ballot reference`, with nine servers, two of them malicious.

| Virtual time | Event |
| --- | --- |
| 114 to 117 s | The five cast and deal. An outage follows. |
| 180 s | The grace of 30 s starts. Honest gateways soon have attested entries of their deposits. |
| 180 to 213 s | The two malicious servers lead in turn. Each ignores those entries until it is deposed, after 15 s. |
| 213 s | The grace is used up, so no gateway takes a deposit again. |
| 218 to 223.7 s | The gateways discard their batches, each after its timeout of 20 s. |
| 224 s | An honest leader commits two other gateways' batches. |
| 284 s | `grace_ended` commits. |

With only that timeout disabled from 217 s on, the same seed passes at 0.6.0. So the cause is K707's timeout.

**What stays.** Each malicious leader can ignore an entry for 15 s of the grace. A grace under `f` times that can still end without it; the default of 260 s covers the five malicious servers of 200.
