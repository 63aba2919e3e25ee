# Readiness covers the browser certificate

## Problem

`/readyz` was 200 and `status` was clean with a missing, self-signed or misnamed browser certificate. The server knew neither whether
browsers would connect, nor under which name: only `page build --server-url` had it.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Name | A server option | The operator would copy it from the certificate, which checks nothing. |
| | Names that clients ask for | Anyone could raise the blocker. |
| | Resolve the certificate's names | Fails for wildcards and behind NAT. |
| | The inventory's `browser_url`, in the manifest | Chosen. It is also the default of `page build`. It stays optional, so older inventories work, with a warning. |
| Missing | Always a blocker | Every simulation and local trial would be blocked. |
| | A blocker unless all hosts are loopback, or the simulator wrote the manifest | Chosen. |
| Trust | `cryptography`'s verifier | Its profile is stricter than browsers are with an organization's own authority. Not tried. |
| | A handshake in memory, against the system's authorities | Chosen. It also finds a missing intermediate. |

The handshake ignores times, which the status compares continuously for the leaf. An expired intermediate is therefore not reported.
