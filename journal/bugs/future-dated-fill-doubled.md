# A statement doubled a fill that was dated ahead

- **Found by:** a tester of the back office (a model).
- **How it showed:** 1,000 shares became 2,000.
- **Cause:** Nothing bounded a fill's time.
- **Fix:** A trade or cash over 10 minutes ahead flags its account until a statement is later. It is still booked, as it has happened.
- **Test:** `MayBeStatedTest.aTradeOrCashThatIsDatedAheadIsFlagged`.
