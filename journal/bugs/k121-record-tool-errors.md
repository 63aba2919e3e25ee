# K121: three errors of the tools that read a record

Reported by a model tester as two observations and a lead. Each was reproduced by its test.

| Case | Cause and fix | Test in `tests/audit` |
| --- | --- | --- |
| `verify --receipt` called a counted ballot missing | After a recovery its subtotal had committed at another index. The cluster ID now identifies it. | `test_receipt_counts_if_its_subtotal_was_committed_again_after_a_recovery` |
| An interrupted `keys erase` could not be repeated | It read the overwritten identity first. It now finishes the erasure. | `test_repetition_of_an_interrupted_erasure_leaves_no_key` |
| An undecodable `--organization` ended in a traceback | It is refused before the verification. | `test_unusable_option_is_refused_with_its_cause` |

Failed attempt: erasing the TLS key first. The identity cannot be loaded without it, so an interruption would have left the more important key.

**Cost.** A repeated `keys erase` cannot check that the keys belong to the record's election, since the identity is already gone.
