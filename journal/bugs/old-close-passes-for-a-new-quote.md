# An old close passed for a new quote

- **Found by:** a tester of clients and connectors (a model).
- **How it showed:** A stock's fall of 8% was loaded before its put's close of the day before, and the seller had no `unquoted_option`.
- **Cause:** A quote was placed by its price also where the times were exact. And the nearest price was judged from the option's last anchoring, which an unchanged close does not cause.
- **Fix:** Only a feed's conflated ticks allow that guess. The mark's history keeps, for a price by hand, how long before it it was the nearest: half the gap, and an hour at most.
- **Test:** `OptionsAtTheMarksTest.closesArePairedByTheirTimesInAnyOrder`.
- **Cost:** A quote from over an hour before a large move by hand is flagged, even if no price is nearer.
