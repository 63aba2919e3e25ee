# K153: a second export destroyed a running one

- **Found by** a model tester of 0.4.0, as a lead; reproduced on real processes. The first export ended with "No such file or directory".
- **Cause.** The second took the first one's staging directory for that of a killed process, and deleted it.
- **Fix.** A command locks its output directory, and a second one is refused. That covers certificates, sites and keys too.
- **Test.** `test_second_command_does_not_delete_the_staged_output_of_a_running_one` in `tests/election/test_directories.py`.
- **Cost.** The output directory's file system must support `flock`. A second command is refused, and does not wait.
