# Privacy tests and fuzzing

## Linear algebra

**Problem.** A test that lists the sets for which the protocol says a sum exists repeats the
protocol's own reasoning. `tests/privacy/adversary.py` instead rebuilds the election's secret key,
decrypts every sealed share and release, and treats masks and polynomial coefficients as unknowns.
Gaussian elimination leaves the equations in ballots alone. The test checks their values against the
true choices, so a wrong model fails.

The faulty run drops releases after the adversary has seen them, so that clusters abort with a known
sum and their members vote again while servers crash. No ballot is isolated. The same adversary reads
a ballot once the freshness rule or the one-set rule is removed.

It covers one slot and no accomplices among the voters, and is no security proof.

## Misbehaving server

Each case runs twice: against real clients over TLS, and against a device that is rebuilt from its
stored state before every frame. The second shows that each refusal survives a restart.

## Fuzzing

Random bytes stop at the MessagePack decoder. The mutator therefore usually edits one decoded value,
and the device-frame target signs mutated joins again, as a malicious member could. It is seeded and
has no coverage feedback. Limits are 512 MiB of data and 10 s of CPU time for an input.

| `python -m tests.fuzz.run TARGET --seed 1` | Inputs | Finding, since fixed |
| --- | --- | --- |
| `server-frames` | 100,000 | |
| `device-frames`, into live clusters | 8,000 | |
| `peer-messages` | 200,000 | |
| `entries` | 100,000 | |
| `evidence` | 20,000 | |
| `voter-inputs` | 100,000 | A deeply nested unknown field in a device state raised `RecursionError`. |
| `records` | 15,000 | A ZIP member at a negative offset raised a bare `EINVAL` (seed 0). |

`peer-messages` covers framing and decoding, not the handlers: the ledger does not tolerate Byzantine
servers.
