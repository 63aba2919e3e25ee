# K250: a stalled read of the device state blocked the client forever

- **Found by** a model tester, by reading. With a blocked `load`, `ruvera vote` neither ended nor printed anything.
- **Cause.** Only writes ran in a thread. Creating the state directory and reading the state had no timeout.
- **Fix.** Both run in a daemon thread, and raise `RuveraError` after 30 s. Nothing is sent or written, so the stored exposure count stays. The page's storage already had a timeout.
- **Test.** `tests/client/test_commands.py::test_vote_ends_while_a_read_of_its_state_stalls` failed before.
- **Cost.** A custom store's `load` runs in another thread, as its `save` does. The constructor is synchronous, so it can block an event loop for those 30 s.
