# A tick proved a correct clock slow, so a server believed a fast one

- **Symptom.** Seed 9200010 of the scenario `standing` has three servers whose clocks are off by +1.3 s, -1.3 s and 46 hours. For 0.1 s the third took its own time as passed, and the ledger got a certain tick 46 hours ahead.
- **Cause.** A clock counted as slow if it lagged 2 s behind the start of the last ticked interval. The first server had dated that tick 1.3 s early, so the second one lagged 2.6 s. It used up the one wrong clock that three servers tolerate, and the fast clock then counted as correct.
- **Wrong guess.** The replacement of a silent server's reading, since the seed also pauses servers. The readings were all fresh.
- **Fix.** The margin is 6 s: the errors of two correct clocks, and the round trip of a reading.
- **Test.** `tests/simulation/test_clock_errors.py`, which failed before.
- **Cost.** A clock that is 2 to 6 s slow is no longer proved slow, and can delay the close by that much.
