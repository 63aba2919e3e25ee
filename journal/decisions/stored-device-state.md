# Keeping the ballot out of the stored state

## Problem

After a timeout, a device erased its choice but kept its pair secrets beside its deal. They decrypt
every share that it sent, and a key majority decrypts the sealed share. Two more fields were of the same
kind: the remainders before the deal, and the Python client's plaintext choice. An abandoned cast left
them on disk indefinitely.

## Options

| Option | Result |
| --- | --- |
| Drop the stored deal | Useless: the servers saw it. |
| Keep the secrets only in memory | A reload in the lobby loses the ballot, and `--resume` stops working. |
| Encrypt the whole state under the voting code | The code is often on the same phone, so a finished cast would still reveal the ballot. |
| Store one-way keys after the deal, and encrypt the rest under the code | Chosen. |

After its deal a member needs only the keys of incoming shares and of MACs. Both are hashes of the pair
secret, and neither gives the keys of outgoing shares. Such a state equals one accomplice in the cluster.

Before the deal, whatever can resume a cast can also compute its ballot. There, the best available is to
require the code, which the state does not hold. The page still stores no choice, because a browser may
keep overwritten records. For the same reason, such a record, the code and a key majority together can
still yield a ballot.

The cost is one more hash for each clustermate and three small AES-GCM operations. It is below the noise
of `benchmarks.device_cpu`; [exposure-bound.md](exposure-bound.md) has the runs.
