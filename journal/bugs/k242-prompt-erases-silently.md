# K242: the prompt erased an interrupted cast without a notice

- **Found by** a model tester, in K204's fix. After Ctrl-C at the prompt, `--resume` found no ballot.
- **Cause.** The erasure printed nothing.
- **Fix.** The command says that the choice is erased, and that a counted ballot stands.
- **Test.** `tests/client/test_commands.py::test_resume_sends_no_choice_that_the_member_replaced_at_the_prompt`.
- **Cost.** A member who types an already counted choice again reads that an earlier ballot counts, since the device can no longer compare them.
