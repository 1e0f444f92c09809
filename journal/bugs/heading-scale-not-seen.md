# `Amount (EURm)` was loaded unscaled

- **Found by:** a tester of the second fix to headings (a model).
- **How it showed:** `(EURm)`, `(kEUR)` and `(EUR million)` were loaded unscaled, and `(yen)` as dollars, with exit 0.
- **Cause:** A scale had to be a word by itself, or a plural, and a currency a code.
- **Fix:** A scale that is joined to a code counts, and so does a singular. A currency's English name is refused.
- **Test:** `UnclearFilesTest.aHeadingsUnitCountsHoweverItIsWritten`.
- **Cost:** None. A unit in another language is still not seen.
