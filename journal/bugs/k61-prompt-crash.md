# K61: `ruvera vote` crashed after its prompt

**Found.** A model tester, on 0.4.0. Typing the choice after the client had connected gave `WSTransport.send called from a wrong thread`.
Tests piped the answer in at once, and so won the race.

**Cause.** The event loop ran in a second thread during the prompt, and in the main thread afterwards.

**Fix.** The loop stays in the second thread for the whole command. We did not move the prompt instead, since Ctrl-C cannot interrupt a read
in another thread. The free main thread also ends the command after 295 s if a write of the state stalls.

**Test.** `tests/client/test_terminal.py` reads the commands and the library example from docs/client.md, and runs them on a pseudoterminal
against three servers, with 2 s at each prompt and two Ctrl-C. Its first version hung as a shell's background job, which inherits an ignored
SIGINT.

**Cost.** None.
