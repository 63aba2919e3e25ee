# K800: two pages with one ID let a wrong count verify

A model tester found it in the first version of the [paged set](../decisions/paged-last-set.md), before any release. With the keys of three of five servers and of `t` trustees, true counts of (383, 128) became (83, 428), and `ruvera verify` exited with 0.

## Cause

The attesters recorded one page's deposit digests again, under members who had not voted. Both pages then had one ID. The second preparation replaced the first, which was never counted or verified.
Its commitments stayed in the sum that the head opens, so the forgers could choose that opening. The safety model cannot show this, since its deposits have no digests.

## Fix

Every term of that sum must belong to a page that the close requires. The ledger rejects a `page_prepared` whose ID a prepared page has. Such a set never gets a head, and can only be abandoned.

The IDs of sets, heads and pages have different hash domains. A page with the ID of an earlier subtotal is counted and verified like any other.

## Test

`tests/ledger/test_paged_set.py::test_two_pages_cannot_have_one_id`, and the mutant `two_pages_with_one_id`.
