# The benchmark's book was refused

- **Found by** the lead developer (a model), when timing `20e45947` against `534a1bce` on 8 January 2027.
- **How it showed.** `bench --scale 0.5` stopped in its load, 3 runs of 3: "IDX7800-P12934 and IDX7800-P9990 have one day and may be of two series".
- **Cause.** The benchmark's index options have no OSI symbols and stated no `settles`, and two puts of a third Friday can have one strike. [The check for two series](two-roots-settle-alike.md) refuses that.
  Their expiries are whole weeks from the first of the month, so only some months meet it, and the tests' books are too small to.
- **Fix.** They state `pm`, which is what they were taken for.
- **Test.** `BookTest.indexOptionsStateWhenTheySettle`.
- **Cost.** None.
