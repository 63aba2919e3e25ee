# The last set has pages

A cap on a set made the reserve an estimate, and [proven deposits stayed uncounted](../bugs/k703-fallbacks-beyond-one-set.md). The cap exists because a subtotal's evidence must fit into 4 MiB.

## Options

All but the first two were only reasoned about. Models designed, prototyped and reviewed them.

| Option | Verdict |
| --- | --- |
| Only the last set has pages | Chosen. Voting never meets a large opening, and every earlier set fits into `set_restored`. |
| Every set may have pages | Prototyped. It has the same invariant, but its opening took 0.48 s to append and 0.45 s to commit for 100,000 deposits. From about 250,000, each leader could be deposed before replicating it. |
| Admission control | It moves the loss to members who leave unproven. A burst of 2,500 casts a second exhausts one set's headroom in 0.4 s, or 0.14 s for the reference ballot. A refused device that has dealt is exposed and uncovered. |
| Promoting fallbacks to exclusive | It cannot count exposed members. A malicious majority could hide a peer sum, and have those voters and one target summed as a set. |
| One large subtotal | For 100,000 deposits, its entry and every receipt would have 2 MB, and its evidence 1.1 GB. |
| Evidence attached to `deposits_recorded` | Replication, fragments and the export would need a second kind of evidence, also for superseded fallbacks. |
| A larger cap or reserve | It only moves the threshold. |

Pages need no new masks, since they sum only the public pads. Heads and pages are ordinary subtotals, so receipts, devices and the export are unchanged.

## What the prototype got wrong

| Fault | Rule |
| --- | --- |
| Over `f` servers counted a page's evidence in a peer cluster. True counts of (30, 10) became (0, 40), and the record verified. | The auditor and the trustees accept a page or a head only where their replay counted it in a set. |
| After the officer's waiver, servers submitted no due page, and the close hung. | Due pages are always submitted. After a waiver, the end of the grace waits for them. |
| After three disks were replaced, two of four pages were counted without evidence. | Repairs and mirrors cover prepared pages. A recovery reopens them, and their attestations name the recovery digest, so that old ones cannot be replayed. |
| Trustees reported all 112 deposits of a dropped last set as unusable. | `paged_set_restored`, and neither checks nor voids meanwhile. A tester of the fix found that the voids were missing. |

## Choices beyond the review

- **Pages are prepared in any order**, not along a hash chain. Several servers then work at once, and the last entry hashes only the page IDs.
- **The ledger checks a restoration by a checksum**, a sum of hashes of the pending deposits that it keeps current. The review left that comparison to the submitting trustee. One malicious trustee could then freeze other deposits, under an ID that the others refuse.
  The checksum also lets an entry exclude up to 1,000 deposits that the set lacks, so one late member or dropped void costs nothing.
- **A restoration may precede the end of the grace.** The first version waited for it. After the resumption, one member who voted again with peers would then have made the whole set unrestorable.
- **Holders verify only the first open pages**, at most eight. A malicious server could otherwise make each keep 4 MiB for every page.

## Cost of each entry

A last set of 100,012 yes/no deposits, in 101 pages, on one `ElectionMachine` without a network or a disk. Times are CPU time for judging, appending and committing one entry, on a loaded machine. An election timeout is 1.2 s.

| Entry | Median | Slowest |
| --- | --- | --- |
| `set_opened` | | 47 ms |
| `paged_set_restored` | | 40 ms |
| `page_prepared`, of 21 KB | 1.3 ms | 4 ms |
| `subtotal_committed` of the head or a page | 2.1 ms | 35 ms |
| `recovered` | | 12 ms |

The executed lines of an entry do not grow with the backlog. The slowest times are presumably those of freeing the pending deposits' indexes, and at the last page the deposits.
The two states had 126 MiB before the opening, and no later entry raised that peak.

## Limit

A paged set whose deposits a recovery has dropped too cannot be restored, unlike a small one: no entry can list them.

## On real processes

The question for a machine with 32 cores: does a last set of up to 100,000 fallbacks depose a leader or exceed a server's memory, and do the reproductions count everyone with 1,000 and 3,000 members? Eight shared cores missed the scripts' closing times.

On one virtual machine, five unchanged servers and four trustees shared 16 cores with the devices. Twelve members deposited exclusively, and 100,000 modified devices sent a yes/no fallback at once, 400 a second.
Both runs counted all 100,012 in 101 pages, as the devices had chosen, without a change of leader. The records verified in about 20 s.

| Run | Result after the closing time, with a grace of 15 s | Highest server RSS before and after | Slowest `/healthz` |
| --- | --- | --- | --- |
| First | 208 s | 271 MB, 360 MB | 0.29 s |
| After an ended assembly was freed at once | 293 s | 265 MB, 265 MB | 0.46 s |

Other scripts ran beside both, and the cause of the second run's slower pages was not examined. At its result, one follower was briefly catching up.

There the reproductions counted every proven deposit: 1,012 and 3,012 exposed members in two and four pages, the burst, the steady traffic, the two at one set's limit, and the pause of a region.
The last reached its trigger in three of six runs.

## Open

- Prepared pages have no fragments. If all holders of one lose their disks before a repair, and no mirror or trustee has copied it, the page is counted without evidence.
- A trustee who never saw a dropped set can void one of its deposits before the restoration, which then fails.
- Nothing was run with over five servers. On 200 slow ones, the takeover may add one assembler a second for each current page.
