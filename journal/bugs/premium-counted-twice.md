# An opening counted the premium of a futures-style option twice

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** A statement's cash of 50,000 was the whole equity, and the answer was 70,000 with no flag.
- **Cause:** Such an option's value is settled in cash each day. No term says which options are so. Fills are right either way.
- **Fix:** An account that opens with options on a future is flagged `opened_premium` until that future is confirmed. Loading the same positions again raises nothing.
- **Tests:** `UnclearTermsTest`: `anOpeningInAnOptionOnAFutureIsDoubted` and `thatEndsWithAConfirmationAndFlagsOnlyThoseWhoOpened`.
- **First try:** A doubt on each account, until it was dismissed. The benchmark's book has thousands of such accounts, whose options pay their premium, so I took it out. One confirmation for each future ends them all.
- **Cost:** A book with options on futures has one more step when it is taken over, and the benchmark's loader takes it. Snapshots have one more part.
