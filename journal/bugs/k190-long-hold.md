# K190: the longer hold for the close expires casts

A model that checks changed tests found it in a fix for K2, and no release had it. [K2](k2-last-voters.md) has the case, the numbers and the test. We undid the hold.

**Cost.** K2 is open again for voters who follow a long pause in the traffic.
