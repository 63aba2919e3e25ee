# Mutation testing of the protocol package

We ran Cosmic Ray once over `protocol/`, except for the declarations in `frames.py` and `outcome.py`. Of
1,701 mutants we kept 329: boundaries and directions of comparisons, `and`/`or`, negations, booleans,
`+`/`-`, empty loops and caught exceptions. We dropped changed constants and the other operators for time.
The tests were the quick protocol, privacy and vector tests, which take 9 s.

72 mutants survived. 28 of them only remove `frozen` or `strict`. Most of the others turned `!=` into `<`
or `>`, because a test tried a wrong value on one side only. Four weakened safety rules:

- A device checked the signatures only of members at higher positions.
- A device confirmed a second set if it sorted after the first.
- A ballot did not have to match the digest in its header.
- A device applied the version 1 rule to a set. Only slower tests, outside this run, cover that.

`tests/protocol/test_checks.py` killed 33 survivors in a second run, and has a later test for one more.
The other ten are equivalent, differ only at an exact instant, or lie outside the safety rules: for
example, not reusing the prepared mask, or the coordinator's routing of MACs.

The shared vectors found a real bug in the meantime. The page's device replaced an unresolved seat on a
new cast, which would have lost an exposure.
