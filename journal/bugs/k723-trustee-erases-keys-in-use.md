# K723: a trustee erased the keys of another, open election

Two model testers found it on 0.6.0's processes. Trustees who had used the same keys for a rehearsal erased them with its proof, which with a key part can lose the real result.

Only `keys erase` checked the key directory's other elections, and a trustee recorded an election only if it held a key part. Both commands now call `cli/erasure_guard.py`, and `trustee run` writes the marker file of `ruvera init`.

Cost: the trustee's key directory must be writable. Its unit now allows that, which also lets it cache the verified roll.

Tests: `tests/compatibility/test_served_releases.py::test_stored_proof_erases_no_trustee_key_of_another_election` and `tests/admin/test_manifest_commands.py::test_trustee_run_records_its_election_in_the_key_directory`.
