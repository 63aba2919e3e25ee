# K233: `roll lookup` printed a code that was replaced through a later part

- **Found by** a model tester, with 1,000,010 members. After `amend reissue --codes codes-part2.csv`, a look-up in `codes.csv` printed the replaced code.
- **Cause.** The later part passed as a first one, and got its own file of amendments.
- **Fix.** Every command refuses a later part, and names the first. A part that is renamed or moved away is not recognized, and acts like another copy of the files.
- **Test.** `test_later_part_is_refused_as_the_codes_file` in `tests/admin/test_command_messages.py` failed before. A copy of the tester's script requires the refusal, follows its advice, and gets each new code.
- **Cost.** Codes in an existing `codes-part2-amendments.csv` still work, but no command prints them until they are reissued.
