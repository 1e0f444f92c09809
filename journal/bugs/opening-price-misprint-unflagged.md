# A misprint in an instruments file was trusted

- **Found by** a tester of the back office (a model) and by a tester of prices and the margin engine (a model).
- **How it showed.** A stock priced by hand went from 70 to 7000 with no flag, and a shortfall vanished.
- **Cause.** A new opening price set the mark without being judged, and cleared an option's trusted quote.
- **Fix.** A user's new opening price is judged like a tick. A split's conversion of it is not.
- **Test.** `MarkGateTest.aNewOpeningPriceIsJudged`.
- **Cost.** Correcting a wrong opening price by more than `max_move` needs a confirmation.
