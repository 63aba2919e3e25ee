# K796: a copied data directory kept another server's fragments

A model tester suspected this from the code, and a simulation confirmed it. It was not run on real processes.
A server on a copy of another's directory, as after a rollback with one newer disk, held the same fragment as that server for good. A quorum's fragments could then be too few to restore the evidence.

**Cause.** The scan for missing fragments accepted any fragment under the segment's root.

**Fix.** It requires the server's own index, and otherwise encodes that fragment again. The other one is served until then.

**Test.** `test_server_on_a_copy_of_another_directory_restores_its_own_fragment`.

**Cost.** Such a server fetches the evidence once. Its readiness does not wait for the segments that the copied scan cursor covers.
