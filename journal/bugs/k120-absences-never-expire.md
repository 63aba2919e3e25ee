# K120: old absences delayed every later cast

- **Found by** a model tester. Members with four absences were left out of the last cluster 280 s after the last absence.
- **Cause.** Each new cast restarted their penalty.
- **Fix.** A lobby ignores absences 120 s after the last one. That also covers the suspicion in [report-expiry.md](../decisions/report-expiry.md) about six false absences (K41), which one attempt did not reproduce.
- **Test.** `test_absences_delay_no_cast_after_two_minutes` in `tests/simulation/test_last_roster.py`.
- **Cost.** Devices that never deal can dissolve an ordinary roster every two minutes.
