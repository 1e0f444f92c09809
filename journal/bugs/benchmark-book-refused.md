# The benchmark's book is refused

Open. It was found too late for a fix to be tested, and it has no test.

- **Found by** the lead developer (a model), when timing `20e45947` against `534a1bce` on 8 January 2027.
- **Shows as:** `bench --scale 0.5` stops in its load, 3 runs of 3: "IDX7800-P12934 and IDX7800-P9990 have one day and may be of two series".
- **Cause,** by reading: the benchmark's index options have no OSI symbols and state no `settles`, and two puts of a third Friday can have one strike. [The check for two series](two-roots-settle-alike.md) refuses that. The tests' books are too small to meet it.
- **Left to try:** have `WorkloadInstruments` state `pm` for them.
