# Trustees can hold a part of the election key

**Problem.** In a trial of release 0.5.0, one IT department ran every server. Its election committee could not exclude that those staff read the running tally,
and nothing in the product said so. A majority of the servers' keys decrypts every subtotal, and `f + 1` servers read a ballot by forging one.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who holds the key? | The sum of a servers' and a trustees' part, each from the existing key generation. | Trustees alone: `t` laptops could then read the running tally. One threshold over both groups: the operator's many shares would outweigh the trustees'. |
| The default | None while one operator has more than `f` servers. An inventory without operators is one operator. | On: two lost laptops of four lose a binding result. Off with a warning: that was the problem. |
| Where are operators stored? | `operator_names` in the manifest, omitted if unknown. | A field of each server: the archive shares that record with manifests of versions 1 to 3. |
| Who can "stop the vote"? | An operator of more than `f` servers, who can forge a subtotal that no result survives. | More than `n - Q`, the loss that stops commits: it is true only for accidents, and never the smaller number. |
| Who deals? | All `s` trustees. | The first `t`, with complaints and replacement as for servers. All `s` must confirm anyway, so any trustee can block the opening. Complaints would add an entry and gain only a public proof of blame. |
| The decryption threshold | `t` | `k = 2t - s`: the result would survive more losses, but `k` trustees and the servers would read every ballot without any verification, and leave no second root as a trace. |
| Does a trustee sign only one key? | No. Each key that it signs includes its own dealing, and ballots' proofs are bound to their key, so a second key can only censor. | A durable lock: a replaced server dealing, or a recovery before the opening, would block the election. |
| The backup | A command reads the keys from another file system, and notes that in the key directory. The share follows from the keys and the ledger, so the keys are the whole backup. | Backing up the share after the key generation: a second step, which a replaced dealing outdates. |
| Where is the endorsed root? | In the key directory, written once by the holder's command. The confirmation and the lock are one field, and the running trustee needs no write access. | In the data directory, which the guide lets a trustee lose. |
| Uncounted deposits | The endorsement's signature covers them. | The locked root covers them: a recovery that repeats the close with the same total but another list would lose the result. |
| Endorsements | A separate step. | A share as its own endorsement saves one entry and has the same bound, but then shares of two totals can exist, and the argument must cover their combinations. |
| When is evidence verified? | [During the vote](trustees-in-a-surge.md#verification-during-the-vote), in worker processes of a lower priority. | After the close, as at first: 3,000,000 ballots then delay the result by 33 minutes of CPU time. |
| A recovery dropped entries of the trustee's mirror | The holder sees their number, and decides. | Refusing: an honest recovery while two trustees are unreachable would lose the result. Silence: all servers can sign a recovery to shrink the total. |
| Lost evidence | No result. | An override by the holder: a subtotal without evidence may be a multiple of one ballot. |

The trustees' exchange keys also decrypt deposits, and a void proof publishes a Diffie-Hellman secret. A deposit whose ephemeral key is that of a dealing would thus
reveal a key share. It cannot: a deposit proves knowledge of its ephemeral key, bound to its join.

## Wrong guess

A test assumed that a subtotal with a replaced code passes the ledger's rules, so that only the trustee's check of the evidence refuses it. The rules refuse it
already, unless the servers also lie about `granted_keys` in the cluster's opening. The test now does that.

## Tests

`tests/trustee/test_key_holder.py` runs four production trustees against scripted servers that sign anything. `tests/ledger/test_trustee_key_rules.py` has the rules,
and six forged openings that the page's unit tests also get. `tests/end_to_end/test_trustee_key.py` follows the guides on real processes.

Of 15 deliberate defects in the trustee and the rules, the tests first missed four: acting while the mirror is stopped, a confirmation without a valid proof, and an endorsement that
omits the uncounted deposits now have tests. The fourth verifies each subtotal under all amendments instead of the earlier ones. No test tells these apart, since no amendment can name a counted voter.

One run of `ruvera simulate --trustee-key` had five servers and 1,500 voters on three shared cores. The leader was killed, one trustee wiped, two were down across the close, and all servers were killed while the
trustees verified. All 1,500 ballots were counted.
