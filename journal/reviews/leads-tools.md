# Leads about the tools and the evidence

Model testers noted these. Those that reproduced became K139 to K143, K151 to K155, K157 to K159, K165 to K167 and K186. See also
[storage-observations](../measurements/storage-observations.md).

| Lead | State |
| --- | --- |
| An export on a full disk | Run: it names the cause, and leaves no file. |
| A second copy's `roll lookup` prints a code that the first has replaced | Unchanged. The command reads no ledger, and that code is rejected. |
| One ID in an eligible and an ineligible row gets a code | Unchanged. Conditions apply to rows, and a member who rejoined has both. |
| SIGHUP before Python has loaded the server ends it | Unchanged. Nothing has been written by then, and the unit restarts it. |
| A reloaded certificate for other DNS names is accepted | Unchanged. A server does not know the names that the page uses. |
| After a killed worker, `verify` exits with 1, as for a faulty record | Unchanged. The message says to repeat the command. |
| A wiped server may not substitute for a lost holder while a second one is briefly down | Not run. By reading, its second scan, 30 s later, fetches the copy. |
| `verify` does not mention lost evidence in a record without a result | Unchanged. It exits with 1, and the complete record exits with 3. |
| About 1,540 of 5,000 deliberately hard lists have a total row that is not doubted | Not classified. They have small IDs, sums as subtotals and foreign labels, as in K148's remainder. |
