# K41: the page accepted a `Welcome` that Python refused

**Found.** A model's fuzzer, in a review of 0.4.0. The frame was not kept.

**Trace.** We replaced each field of five `Welcome` frames with about 20 values, 3,576 frames in all. The page accepted two kinds that
Python refused: an integer that is encoded as a float of the same value, which JavaScript cannot tell apart, and a root of the wrong length
in an `opening_entry` that the device does not read, because it has the key. Neither changes anything that the device uses, so we changed no
code.

**Not traced.** The p99 of 5.58 s in latency-floors.md, which is a matter of speed.
