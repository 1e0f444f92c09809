# An option that had followed a gap was flagged

- **Found by** a tester of these fixes (a model).
- **How it showed.** A stock gapped, its put was quoted, and the stock traded again, all in one epoch. The put was `unquoted_option`.
- **Cause.** The epoch dated the gap by the stock's last tick, which was after the quote.
- **Fix.** A new price is placed by the former quote's volatility: it goes with the present mark if that explains it better.
- **Test.** `OptionsAtTheMarksTest.aQuoteFromJustBeforeAGapsLastTickIsPlacedByItsPrice`.
- **Cost.** One pricing on the ledger's thread in such a case.
