# A thinly traded stock was flagged after one busy day

- **Found by:** A tester of the fixes to prices (a model).
- **How it showed:** A stock that trades about once a week had five trades on one day, and its holders were `quiet_price` two days later. Clocks that ran a week ahead also left a ticking stock flagged once they were corrected.
- **Cause:** One day was taken for a habit, and missed sessions were never taken back.
- **Fix:** An instrument that misses a session while it is not a busy one can't become one for two weeks. When the journal's time goes back, so does the count.
- **Test:** `QuietPricesTest.soIsOneThatHasMissedTwoOfItsMarketsSessions` and `sessionsThatOnlyFastClocksSawAreNotMissed`.
- **Cost:** One more number for each instrument. A stock that has just become liquid keeps the limit of 14 days meanwhile.
