# A bust or correction of a trade in suspense was lost

- **Found by:** the test that delivers a week in random orders, which a model wrote.
- **How it showed:** A statement booked the trade again, or dismissing the trade dropped its correction.
- **Cause:** Neither left a posting by which to take the account back.
- **Fix:** A break in a statement from before the amendment, or the dismissal, flags the account.
- **Test:** `MayBeStatedTest.aBreakMayBeATradeThatWasBustedWhileItWaited`, `MayBeStatedTest.dismissingAHeldTradeDoesNotLoseItsCorrection`.
