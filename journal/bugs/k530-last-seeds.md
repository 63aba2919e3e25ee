# K530, K531: two seeds with an uncounted voter

**Both are fixed**, and have directed tests. The seeds fail on 614ceea9; later fixes changed their timing.

## K530: seed 44001823 of `trustees`

The product meets a documented limit, and the monitor does not recognize it. Voter 10 had the proof of a deposit, but no receipt. All nine servers were honest.

| Time (s) | Event |
| --- | --- |
| 31.7 | Entry 173 records the deposit, and the device gets its proof. Eight servers have the shares. |
| 31.9 | All trustees stop, and every server's disk is replaced by an older backup. From then on, no server has the shares. |
| 47.1 to 48.2 | A mirror restores the ledger, including entry 173, and voting resumes. |
| 48.3 to 64.5 | New faults wipe two disks, roll one back and crash servers. Nothing commits. |
| 51.3 | The device's only attempt after the resumption gets RetryAfter. |
| 55.4 | The member leaves, so the deposit is never sent again. |
| 413.7 | After three trustees' checks, the ledger no longer has the deposit. The last set opens at 413.9 s, 317 s after the grace ended. |

The [limit](../../docs/standing-cluster.md#limits): a deposit is lost with the disks of all servers that have it, unless `t` trustees have fetched it, or its device sends it again.

`_may_be_dropped` excused that loss only if the device left within the promised stay of the resumption, here by 51.5 s, although the ledger was down until after the member had left.

**The fix.** The stay now starts with the first period of that length in which the time monitor sampled a live quorum. The excuse also needs proof of the loss, which the seed has:
no honest server's disk had the shares, and under `t` trustees had them. With both rules the seed passes on 614ceea9, with one voter as `dropped`.

Using `fault_intervals_s` was rejected. It spans the whole run whenever a server is malicious, and includes faults that leave a quorum live.

## K531: seed 44001181 of `attacks`

**Fixed**, together with K436, whose page has the design. The seed passed with the first version of the fix on 614ceea9.

It has the trigger of [K436](k436-too-few-holders.md), a quorum that needs a malicious server, and a further cause. Voter 80 stayed, and was told that voting had closed. It had neither a proof nor a receipt.
There are six servers, the quorum and the holder count are 4, and the grace is 30 s.

| Time (s) | Event |
| --- | --- |
| 22.0 | A partition separates servers 0 and 2 from 3, 4 and 5. Malicious server 1 runs on both sides. |
| 23.8 | The member arrives. No gateway is live, so each redirects its Open. |
| 27.0 | The closing time. Servers 1, 3, 4 and 5 keep the ledger live from about now. |
| 27.0 to 42.3 | No valid GraceStarted commits. `verify_open` therefore redirects each Open, also on live gateways (36.9 and 41.0 s), **but their grace runs**. |
| 47.8, 52.4 | One Open times out in the read barrier, and one reaches the other side of the partition. |
| 57.1 | After its first Welcome, the device sends a deposit. Servers 3, 4 and 5 attest it, and server 1 does not: K436. |
| 58.2 to 58.4 | The grace expires on servers 3, 4 and 5. No gateway admits the voter afterwards. |
| 87.0 | The partition heals. |

So half of the grace passed while no honest gateway could welcome a device. Unlike in K436's directed test, the malicious server attested other deposits during the grace: a brief refusal sufficed.

**Inferred:** GraceStarted and the barrier were late because server 1 withheld its messages, and it withheld the attestation deliberately. Whether it can withhold GraceStarted for the whole grace was not tested.
The default grace is longer, which helps only against an intermittent attack. Counting the grace only from GraceStarted was not tried.
