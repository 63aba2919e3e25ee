# K116: a slow device never tried half of the regions

**Found.** A model tester. With 1.2 s to connect, up to 10 of 60 devices alternated between two cut-off servers until their deadline.

**Cause.** Each connection started a hedge, which lost but used up its server. The order of four regions thus advanced by two.

**Fix.** The servers of later hedges go back into the order. The page already continued from the winner's index.

**Test.** `test_hedges_of_a_slow_link_skip_no_region`.

**Cost.** None.
