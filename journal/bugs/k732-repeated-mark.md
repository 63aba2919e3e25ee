# K732: a repeated `postal mark` disabled a reissued code

- **Found by** a model tester. After a mark, a reissue and the same growing list, the mailed code was refused, and the officer had been told to discard the paper ballot.
- **Cause.** The command subtracted only the current marks from the list.
- **Fix.** A listed member whose mark a later amendment has cleared is named, and marked only with `--mark-again ID`. That includes a removal and a new addition, and a reissue after a batch that a recovery lost.
  A reissue that commits while the command runs stops it.
- **Test.** `test_repeated_mark_disables_a_later_code_only_on_confirmation` and the next two in `tests/admin/test_postal_commands.py`, and the postal model of `test_one_code_per_member.py`.
- **Cost.** Such a member needs one more option. `amend resume` still restores a dropped mark over another computer's later reissue, as documented: that reissue was made without knowledge of the mark.
