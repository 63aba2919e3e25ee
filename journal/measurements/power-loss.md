# Real power loss

## The question

SIGKILL keeps the page cache, so no run on one machine can show a missing sync. Do `tally.log`, the snapshot file, the fragments and the key
directory keep every receipted ballot when all servers lose their unsynced writes at once, under load?

Five one-core servers and one machine for the devices and trustees are the smallest cluster that answers it.

## Runs

Both at c85e058, once each, on virtual machines whose power loss drops all unsynced writes.

| Test | Cuts | Outcome |
| --- | --- | --- |
| `benchmarks/power_loss.sh`: 3,000 casts a minute for 210 s | Four, of all five servers at once, 45 s apart | 10,306 receipts, all counted; 10,429 ballots stored. No connected honest device lacked a receipt. P1 to P8 held. |
| `benchmarks.power_loss_storage`: rounds without a pause | Nine on each of five machines | All 45 verifications passed, over 391,541 rounds. No acknowledged round was missing. |

Both again at 65c9e9c1, whose storage code is the release's:

| Test | Cuts | Outcome |
| --- | --- | --- |
| `benchmarks/power_loss.sh`, as above | Four, as above | 10,291 receipts, all counted; 10,407 ballots stored. No connected honest device lacked a receipt. P1 to P8 held. |
| `benchmarks.power_loss_storage` | Five on each of five machines | All 25 verifications passed, over 472,496 rounds. |

## What they do not show

- This power loss never tears a 4 KiB block, and any sync saves all earlier creations and renames. A missing sync of a directory would pass. The unit tests tear the log at every byte.
- The trustees kept their power, so their mirrors could have repaired a lost commit in the first test. The second has no such help.
- A fleet run exports no record, so the fragments were not verified after the cuts.
- We planted no missing sync to show that these tests would detect one.
