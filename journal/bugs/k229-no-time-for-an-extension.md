# K229: status denied the time for an extension

- **Found by** a model tester. After an outage, `ruvera status` said "0 s left for an extension", and also that the close waits 11 s for one.
- **Cause.** The first line ignored that wait.
- **Fix.** After the grace, it says that an extension is possible until the close begins. We did not change the status page, which then says that members can still cast.
- **Test.** `test_expired_grace_does_not_deny_the_time_for_an_extension` in `tests/admin/test_command_messages.py` failed before. We did not rerun the tester's script.
- **Cost.** None: only the message changed.
