# A browser as a device

## No trace of the choice

The Python device stores the choice during a cast and erases it afterwards. A page cannot do the
same: deleting an IndexedDB record does not promise to overwrite it on disk.

| Option | Problem |
| --- | --- |
| Store and delete | The bytes may outlive the record. |
| Encrypt under a key from the voting code | The personal link may be in the same profile's history. |
| Never store it (chosen) | After a reload, an excluded device cannot build a new ballot. |

The stored attempt lacks the sealed share, so it does not reveal the choice, and it is enough to
finish the cast. Only a reload followed by an exclusion costs a "vote again". This departs from the
Python device. The form sets `autocomplete="off"` so that session history keeps no selection, and
the page opts out of browser translation, which would upload the review screen.

## One live join across tabs

A Web Lock alone lets a suspended tab block the tab that the voter is looking at. Stealing the lock
alone lets the old tab wake up and deal for a second roster. The page does both, and each write
checks a fencing token in the same transaction. A device persists before it sends, so a superseded
tab sends nothing new.

My first version let the superseded tab show "saved" for its successor's ballot, which may hold
another choice. It now compares the receipt with its own commitments. A browser test covers this.

## Certificates

Browsers cannot pin the servers' self-signed certificates. For a local demo, the options were five
certificate warnings, a browser flag, a plaintext port on the servers, or a relay. The relay serves
the page from `http://127.0.0.1`, a secure context, and connects with the client's pinned TLS. The
servers and the bundle have no demo mode. The 12-server browser test uses the production site and
direct connections instead, with certificate errors ignored, so CORS and the policy are tested too.

## Pinning and size

The page embeds the manifest's digest and only the fields it needs, without the 200 certificates.
It trusts its own origin anyway, every signature covers the digest, and the build is reproducible.
The whole page is 86 KB with gzip at 200 servers, of which the script is 69 KB. The worker is inlined
and started from a blob, so it inherits the page's policy and integrity hash on any static host.

## A code of another election

Looking up a receipt by voter index alone would tell the holder of last year's code "you have
already voted". The page first checks the code's key against the roll, by a Merkle proof from
`/v1/roll/{voter_index}`.

## Failover

The policy follows the Python client's, with two differences. A page does not know its region, so
it starts at a random one; the extra latency is not measured. It also cannot tell an overload reset
from another failure, so it backs off after any three immediate retries.

## Shared vectors

A device vector is a stored state, server frames and the expected reaction, byte for byte where the
reply is deterministic. I planted six bugs in a copy of the TypeScript, and the vectors caught each:
no freshness rule, a second set, unverified members, a minority checkpoint, a rejected entry, and a
dissolve quorum that is one too small.
