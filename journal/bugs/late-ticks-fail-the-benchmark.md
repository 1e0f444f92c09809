# The benchmark took right flags for wrong answers when a crash's ticks were late

- **Found by:** CI, on a host that stole 59.5% of its CPU.
- **How it showed:** `BenchTest.aBookWithOtherInstrumentsIsCheckedThroughACrash` counted 238 wrong answers. Those that it printed had `suspect_fill` on puts that traded at their true prices, and were stale with `late_feed` and `never_priced`.
- **Cause:** The generator prices a fill from the true path, whatever it has published. Its report counted no tick in the run's three seconds, so `never_priced` was true, and the fills met the opening marks.
  The manual gives a fill "half a second for those ticks to come", and the doubt then lasts until the fill "is busted, corrected or dismissed". The engine did that, and the benchmark did not allow for it.
- **Fix:** The final check accepts `suspect_fill` only on an option, on a crash day, and if an answer was stale or a fill waited over 250 ms in the crash's second. Equity and requirement must still be exact.
  On that day a stale answer may also have the doubts that end with an option's or its underlying's next tick.
- **Test:** `FinalStateTest.aSuspectFillIsRightOnlyInAnOptionInACrashThatRanLate`.
- **Not built:** The engine could end such a doubt when the late ticks come. But ticks are conflated, so after an outage it has only the marks from before and after, and any misprint between them would pass.
- **Cost:** A feed that is late in a crash leaves honest fills for an operator to dismiss. A crash that ran late can't show a false `suspect_fill` on an option.
