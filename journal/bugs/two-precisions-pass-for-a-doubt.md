# A tick in nanoseconds passed for a doubted correction

- **Found by:** a tester of the day's fixes (a model).
- **How it showed:** An instrument's own feed gave a trade's time in microseconds, and a second feed gave it in nanoseconds. After a rolling restart the holders were `never_priced` until the next tick.
- **Cause:** [A doubted correction is known by its date](second-restart-ends-doubt.md), and any date from 300 to 999 ns after an image's counted. That is 70% of such ticks.
- **Fix, in part:** The mark is 611 ns, and only 611 to 619 count. That is 0.9% of such ticks, and none from a clock that counts in tens of nanoseconds.
- **Tests:** `CorrectionsTest.anImageInMicrosecondsOfATickInNanosecondsIsFresh`. What is left is `soItIsWhateverTheNanoseconds`, which is expected to fail.
- **Dropped:** Undoing the mark, as a wrong price with no flag is worse than a false flag. Only a stored bit in epochs and snapshots would be exact, and that was not tried.
- **Cost:** A second restart ends a true doubt again if a publisher had dated that tick over 8 ns late and restarts too, or a finer feed had dated it over 619 ns late.
