# Erasure-coded evidence

**Problem.** Release 0.5.0 copied each cluster's evidence to `n - Q + 1` servers, so that every quorum had a copy. Among 200 servers that is
98 copies, or 86 KB a ballot. In a model of a surge it took 1.6 to 3.9 ms of a ballot's 10 to 12. The one copy of a quorum could also be on a malicious server.

## The library

Times are for 1 MiB at 99 of 200.

| Library | Encoding | Why, or why not |
| --- | --- | --- |
| **pyeclib 1.8, `isa_l_rs_cauchy`** | 1.4 ms; decoding 10 ms | Chosen. OpenStack keeps it, under a BSD license. It stops at 256 fragments, and we found wheels only for Linux, so it is loaded at its first use. |
| pyeclib, `liberasurecode_rs_vand` | 338 ms | Too slow, and it also refused 1,000 fragments. |
| zfec 1.6 | 108 ms | The design's prototype. With five signers that is 0.45 ms a ballot, and each encoding stalls the event loop. GPL. |
| reed-solomon-leopard 0.2.1 | Not run | It has 65,535 fragments, but no wheel for Python 3.13. |
| raptorq 2.0 | Not run | A threshold of fragments restores the data only with high probability. |

Above 256 servers, several share a fragment. At 1,000 the fragments take 8.2 times the evidence instead of 2, against 498 full copies.
pyeclib's header has its version, which would give servers different roots. It is removed, and a test compares the output with the documented matrix.

## Other choices

These were decided by analysis; only the chosen option was built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who encodes | One server for each block of about 1 MB of consecutive subtotals, in turn | The design's holders, each for its own clusters: 200 encoders need 60 s to fill a segment. One encoder at a time: a surge needs seven segments a second, and each takes about one. |
| What the ledger holds | The root, the range and the absent servers | Each fragment's hash: 6.4 KB an entry. |
| Who checks | `f + 1` servers encode the segment, so the root is right | The design's one further holder may be the encoder's accomplice. |
| Distribution | Each server pulls after the commit | A push saves half the messages. But it needs a buffer for unknown roots, and the pull is needed anyway against an encoder that withholds. |
| A server that was down | It gets no fragment, and the threshold is lower | Fetching on its return: a region's servers would each download all that they missed. |
| A wiped server | It fetches each segment and encodes it | A helper that computes its fragment saves it bytes, but lets any peer order 1 MB of work with a short message. |
| A subtotal without evidence | It stays a gap between segments | One cursor would stop at it for good. |
| `export --data` | It decodes every stored segment once, and finds evidence by its digests | Rows ordered by ledger index: one malicious directory could hide the right row among invented ones. |

## Measurements

`python -m benchmarks.evidence_copies --ballots 2000`: 200 servers in virtual time at 20,000 ballots a minute, for one ballot on all servers together.
Old and new ran at the same time on two cores of a machine with a load average of 35 to 45. CPU time covers the handlers and timers of evidence copies,
without TLS, sockets, SQLite and the segment's ledger entry. Stored bytes include the holders' copies and the deposits.

| | Messages | Sent, KB | Stored, KB | CPU, ms | Longest wait for a fragment, s |
| --- | --- | --- | --- | --- | --- |
| Full copies, three seeds | 12.0 to 12.1 | 73.8 to 74.1 | 77.8 to 79.7 | 2.95, 3.06, 3.57 | |
| Fragments, the same seeds | 0.6 to 0.8 | 6.1 to 6.2 | 8.2 to 8.8 | 1.04, 0.81, 0.96 | 4.8 to 5.2 |
| A later commit, in which the repair's timer skips a complete list of live servers; first seed | 0.8 | 6.2 | 6.9 | 0.71 | 4.8 |

The last row also has unrelated changes; we did not trace its smaller storage. Of the 6 KB that are sent, one copy goes to the encoder, four to the checkers, and two are fragments.

| One segment of 59 clusters, three runs | Threshold | Encoding with proofs, ms | Decoding, ms | Fragments over evidence |
| --- | --- | --- | --- | --- |
| 8 servers | 4 | 3.8 to 7.8 | 1.2 to 5.3 | 2.00 |
| 200 | 99 | 6.3 to 8.0 | 9.1 to 9.5 | 2.07 |
| 1,000 | 125 | 9.1 to 9.7 | 13.9 to 14.6 | 8.25 |

So five encodings take 0.03 ms a ballot, under the design's roofline of 0.05. With 40 servers, the handlers took 0.09 ms a ballot and the timers 0.19.
The timers cost the same at any rate, and include the holders' repair, which ran before too.

**Costs elsewhere.** Up to nine servers had no further copies, and now store fragments of twice the evidence. In light traffic each cluster is a segment, with one more ledger entry.
A wiped server downloads all evidence instead of half. A mirror finds a copy on 5 servers instead of 98, so it now asks a batch's holders at once; that was not measured.

### At 500,000 ballots a minute

`python -m benchmarks.evidence_copies --ballots 6000 --rate 500000`, one run: 0.53 messages, 6.1 KB sent and 6.6 KB stored for a ballot, and a fragment after at most 4.4 s.
The handlers took 0.14 ms a ballot, of which the checkers had 0.05. The timers took 0.88 s in 13 s, mostly without traffic, which would be under 0.02 ms at a steady rate.
In profiles of 17 of 200 real machines, coding, fetching and repair together were 0.6 to 1.2% of a server's samples.

So the design's 0.1 ms is missed by half, and its 2 KB hold only for the fragments: one copy goes to the encoder and four to the checkers.
Six segments a second give each server 12 messages and at most six fsyncs a second, by count. Segments of twice the size would halve that, and gain under 1% of a ballot's cost. We left it.

## Memory near a bare quorum

A set is one subtotal of up to 4 MiB, and with a threshold of 2 its fragments are 100 times that. Encoding and decoding it took 1,221 MB, and 2.0 and 1.6 s.
Both now run in stripes of 16 MiB, and take 54 MB, and 1.0 and 0.3 s. A signer keeps only the parts, and computes a requested fragment in 16 ms. A usual segment is one stripe, and costs the same as before.

| Rejected | Why |
| --- | --- |
| Postponing such a set | It would have only its holders' copies when those are fewest. |
| Fewer distinct fragments | Each would be a full copy, so up to 24 times the traffic. |
| Keeping no fragments, so that each server encodes its own | Every server of the bare quorum would stall for a second. |
| Our own field arithmetic for one fragment | The library yields the multiplication tables, as the encoding of all byte values. |

## Replacements

Once a subtotal had lost all copies and too many fragments, no wiped server could encode its segment again, so its neighbors lost their fragments disk by disk.
A server that finds this now proposes each run of the rest as a new segment. The lost subtotal keeps the old one, since a silent server may return.

- Deleting the old segment would call evidence lost, which no server may do.
- Without a check, a malicious encoder could split a segment 256 times. So each checker first fails to fetch the subtotals on either side.
- The entry has a flag. Otherwise the shorter of two racing proposals would count as a replacement.

## Wrong guesses

- One procedure served new and old segments, and asked the signers first. A wiped server would have reached new segments only after all old ones,
  and its requests competed with the repair of its full copies. Old segments now have their own cursor, and wait for that repair.
- The encoder read its own copies through messages to itself. The test of slow links counted those as second downloads.

## Limits

- A server that stops between the encoding and its fetch has no fragment until it returns. It counts as a lost disk meanwhile.
- Lost evidence keeps `ruvera_evidence_backlog_seconds` rising, and so its alert firing.
- At a bare quorum, the largest set stalls its five signers for a second, mostly to hash 400 MB (K690).
- The threshold of a segment is never raised after the absent servers return.
- Near a bare quorum the threshold is as low as 2, so segments shrink and may fall behind.
- Each further faulty encoder in a row adds 6, 12, 24 and then 30 s.

## Changed tests

These keep their faults:

| Test | Change |
| --- | --- |
| `test_evidence_survives_every_loss_of_disks_that_the_ledger_survives`, `test_every_quorum_has_the_evidence_that_is_committed_while_a_region_is_down` | They wait the stated 10 s instead of 1 s. Then they wipe `n - Q` disks with every full copy, and verify the evidence. The second one counted copies. |
| `test_readiness_waits_for_the_only_source_that_has_just_stopped` | It wipes the evidence of every other server, and not only of the holders, so that the source is still the only one. |
| `test_election_from_cast_to_verified_record`, `test_record_marks_no_evidence_as_lost_while_its_holders_time_out` | The fragments are unreadable too. With them the record verifies, as `test_record_verifies_without_any_full_copy` shows. |
| `test_backup_whose_search_fails_in_a_partition_is_made_later`, `test_readiness_waits_while_live_holders_do_not_answer` | Their filter drops the messages of fragments too, which would otherwise supply the copy. |
| `test_every_message_and_entry_type_is_forged` | It required that no entry of a type with several signatures is in the ledger, and failed on honest ones. Each must now be admissible. |

`test_loss_of_all_copies_loses_evidence_only_before_the_encoding` asserts the loss that is possible in the first seconds.

Two tests no longer switch the further copies off. None was deleted.

`test_server_is_not_ready_while_its_source_answers_too_late_to_be_live` now also drops its source's evidence. After a change of timing, a third server had obtained the copy, so the holder was rightly ready.
Its assertions are unchanged, and it fails if a server that answers pings counts as down.
