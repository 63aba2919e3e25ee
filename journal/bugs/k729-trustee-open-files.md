# K729: a trustee of 200 servers exited at 256 open files

A model tester found it with macOS's default soft limit, on Linux. A trustee keeps up to two connections to each server, and peaked at 319 descriptors.

Trustees and mirrors now raise their soft limit as servers do, from the same function. macOS's hard limit allows that. Under a hard limit of 256, a trustee of 200 servers still fails.

Test: `tests/client/test_slow_downloads.py::test_trustee_raises_its_limit_of_open_files`. It has not run on a Mac.
