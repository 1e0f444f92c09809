# A statement of positions alone took ended calls out for nothing

- **Found by:** a tester of the back office (a model).
- **How it showed:** 10,010 for 60,010, with no flag. Either the calls stated no expiry and their stock had been settled, or the cut-off was 16:30 in Sydney on their expiry date.
- **Cause:** [The check](positions-only-takes-back-a-settlement.md) did not look at the underlying of a contract with no expiry. And the journal's day begins at 06:00 UTC, after that close.
- **Fix:** Both are held back. The expiry date counts from 00:00 UTC.
- **Tests:** `PositionsOnlyTest`: `soMayOneThatStatesNoExpiry` and `oneThatIsGoneBeforeTheCloseOfItsLastDayMayHaveDoneEither`.
- **Weighed:** Counting from 12 hours earlier would hold back each American evening's statement that lacks a contract of the next day.
- **Cost:** One with a cut-off after 00:00 UTC that evening is held back, and needs `--cash`.
