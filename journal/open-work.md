# Open work

[bugs](bugs/README.md) has the state and the tests of each id.

## Leads that nobody has tried

The settled ones are in [leads-clients](reviews/leads-clients.md), [leads-ledger](reviews/leads-ledger.md), [leads-lobby](reviews/leads-lobby.md) and [leads-tools](reviews/leads-tools.md).
[promise-verdicts](reviews/promise-verdicts.md) compares the documents with the brief.

- By reading, K95's dissolve may lose members with slow storage, as K253's attempt did.
- By reading, a client of 0.4.0 whose `Progress` follows an unpermitted certificate never gets that certificate from its gateway (K237).
- With a 3 s fsync and over capacity, an honest leader was once deposed for taking over three clusters of one voter.
- By reading, a blocked standard error suspends the cast of `ruvera vote`, and so can `wait_for_status()` while `cast` stops its task. The prompt ends if that stream cannot be written.
- A member whom only the ledger marks, as on a new device, is not told that first-time voters are needed (K221).
- With slow disks, a link that is cut before the roster, and no other gateway, some simulated devices have no result after 60 s (K276).
- On slow disks, an acknowledgement with a later term can make a new leader step down at once (K278).
- One benchmark run on a contended host left four connected voters without a receipt ([release-0.5-checks](reviews/release-0.5-checks.md)).
- Duplicate entries above capacity, a read-only remount, and corruption on several servers have no verdict.
- `verify` of a record without a result does not mention lost evidence.

