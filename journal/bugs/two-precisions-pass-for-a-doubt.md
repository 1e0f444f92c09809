# A tick in nanoseconds passed for a doubted correction

- **Found by:** a tester of the day's fixes (a model).
- **How it showed:** An instrument's own feed gave a trade's time in microseconds, and a second feed gave it in nanoseconds. After a rolling restart the holders were `never_priced` until the next tick.
- **Cause:** [A doubted correction is known by its date](second-restart-ends-doubt.md), and any date from 300 to 999 ns after an image's counted. That is 70% of such ticks.
- **Fix, in part:** The mark is 611 ns, and only 611 to 619 count. That is 0.9% of such ticks, and none from a clock that counts in tens of nanoseconds.
- **Tests:** `CorrectionsTest.anImageInMicrosecondsOfATickInNanosecondsIsFresh`. What is left is `soItIsWhateverTheNanoseconds`, which is expected to fail.
- **Dropped:** Undoing the mark, as a wrong price with no flag is worse than a false flag.

## The narrow range ended true doubts

- **Found by:** the developer of that fix (a model).
- **How it showed:** A second restart made a doubted price fresh if a publisher had dated that tick over 8 ns late and restarted too, or a finer feed had dated it over 619 ns late.
- **Fix:** The journal already has a bit for it. A doubt has its instrument dropped, as a symbol is that no image names, and snapshots keep that. The ledger now tells the desk which were dropped.
  For those, any date from 611 to 1,610 ns after an image's is a doubt. No format has changed.
- **Tests:** `CorrectionsTest`: `soItDoesIfThePublisherHadDatedThePriceAndRestartsToo` and `orIfAFinerClockHadDatedIt`. `SilentInstrumentsTest.thePriceDeskIsToldWhichWereDroppedAlsoAfterARestore`.
- **Cost:** A symbol that the vendor left out and brings back stays `never_priced` until its next tick, if a finer feed has dated its last one so.
- **Left:** The drop comes up to 175 ms after the price, and not at all for an instrument that its feed has yet to name in the journal. Until then only the narrow range keeps the doubt, so it stays, and so does its false flag.
- **Weighed, and not built:** A bit that travels with the mark would be exact, but changes every relay and epoch. Holding the price back until the drop would make its whole feed stale for that long.
