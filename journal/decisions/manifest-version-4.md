# Serve only manifest version 4

The serving code carried three manifest versions, two wire versions and running upgrades, and the fixes that 0.6.0 needed changed
every signed format.

| Option | Result |
| --- | --- |
| Keep upgrading running elections | Several known losses had "no fix possible" only because of old formats, and upgrades caused their own (K237). |
| Serve one version, and read the others in `archive/` | Chosen. An election ends within days, and 0.5.0 can finish any older one. |

`Manifest.majority` had three meanings, which are now `decryption_threshold`, `clock_majority` and `disk_majority`.

## Tests of wire version 4

| Test | Fate |
| --- | --- |
| `test_skipped_proofs.py`, `test_second_rosters.py`: the cases of version 5 | Unchanged |
| Their cases of version 4; `test_permits.py`'s frames without permits | Deleted: such a device is now refused at its first frame |
| The expected failures of K4 and K19 for devices of 0.4.0 | Deleted, for that reason |
