# A special dividend of 5% or less flagged no option

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** A file said `Special` of a dividend of 4%. The options kept their strikes, with no flag.
- **Cause:** The loader took that column for harmless, and only the size decided.
- **Fix:** A dividend has a `type`. A special one of any size makes its options owe terms. The 5% stays for files that don't say.
- **Test:** `OwedTermsTest.aSpecialDividendOfAnySizeCallsForTerms`.
- **Cost:** `Dividend` has a new component. Its old constructor and its stored bytes stay.
