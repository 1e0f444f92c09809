# An option that was defined late owed no terms

- **Found by:** A tester of the back office (a model).
- **How it showed:** A series whose row came after a special dividend or a merger, and was dated before it, was charged about half, with no flag.
- **Cause:** Only splits were looked for, under the underlying's present meaning.
- **Fix:** A new option owes terms for each dividend since its row, and for its underlying's merger. A row from before the merger's ratio is `superseded`. See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.anOptionFromBeforeASpecialDividendOwesTerms` and `aTargetsOptionNeverBecomesAStandardOneOnTheBuyer`.
- **Cost:** Each shard keeps one more time for each option.
