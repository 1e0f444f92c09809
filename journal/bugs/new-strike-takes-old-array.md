# A new strike took an array from before its split

- **Found by:** A tester of the margin engine (a model).
- **How it showed:** A seller needed 6,760 for 639,720.
- **Cause:** Only the option's own conversions outdated a file.
- **Fix:** Its underlying's actions do too. See [the design](../formulas.md).
- **Test:** `SpanFilesTest.aStrikeThatIsListedAfterAnActionAwaitsTheNextFile`.
- **Cost:** Such holders are flagged until a file of a later date comes.
