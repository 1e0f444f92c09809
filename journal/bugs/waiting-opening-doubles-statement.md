# An opening that had waited was added to a statement's holding

- **Found by:** a tester of the back office (a model).
- **How it showed:** 2,000 shares for 1,000.
- **Cause:** Leaving suspense never asked about statements.
- **Fix:** After a statement an opening adds nothing, as the statement gave every holding.
- **Test:** `MayBeStatedTest.anOpeningAddsNothingAfterAStatement`.
- **Cost:** An account's first statement is journaled even if it agrees.
