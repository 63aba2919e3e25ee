# K135: a re-election interval that only grew, and blocking writes at close

A model tester found both by reading. The simulation reproduces them.

**A follower with a later term waited up to 256 s to be live.** A vote for a failed candidate leaves a follower in a later term, so its leader must be elected again.
The interval between these elections doubled each time, even if they were days apart. It now halves for every 256 s without a demand.
A plain reset was rejected, because it would give a malicious server a new burst of nine elections.
Test: `test_interval_between_reelections_shrinks_while_no_later_term_is_claimed`.

**A hung key volume stopped the whole server at close.** The closing root and the decrypted root were written on the event loop, under a lock that the background writer may hold.
Both now use that writer. The statement and the decryption share still wait until the write is durable, and status names the wait.
Test: `test_server_with_a_hung_key_directory_neither_signs_nor_decrypts`.

**Cost.** The decryption share leaves up to 0.2 s later.
