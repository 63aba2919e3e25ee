# K715: a restored set could have only eight fresh ballots

The designer of the paged set, a model, found it in the safety model with 0.6.0's rules. It needs two recoveries without the trustees.

## Cause

The ledger restores a set if ten of its exclusive members are unexposed. A trustee confirmed it if ten were in no set that it remembered. Those could be different tens:
of twelve members, two were in a set of another dropped branch, and two others were exposed. So only eight ballots were in no earlier sum.

## Fix

A trustee counts a member toward the ten only if both conditions hold. It refuses no set that `set_opened` selects, since the ledger counts no exposed voter there.
A refused restored set stays open until it is abandoned, like one with a rival.

## Tests

`tests/trustee/test_lying_servers.py::test_exposed_voter_of_a_restored_set_is_no_one_of_the_ten`, and the mutant `trustee_ignores_exposure` of the model and of the product.
