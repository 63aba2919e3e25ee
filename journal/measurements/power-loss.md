# Real power loss

## The question

SIGKILL keeps the page cache, so no run on one machine can show a missing sync. Do `tally.log`, the snapshot file, the fragments and the key
directory keep every receipted ballot when all servers lose their unsynced writes at once, under load?

Five one-core servers and one machine for the devices and trustees are the smallest cluster that answers it.
