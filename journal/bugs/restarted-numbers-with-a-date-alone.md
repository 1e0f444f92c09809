# Numbers that started again still passed for repeats

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** The same number and figures a day later were a silent `duplicate` if the files gave only dates, or if the account had any row with no time within the hour. An original with no time, sent again with its true one, was a false `conflict`.
- **Cause:** Any time near one that had been given to a row counted as not stated, a date counted for nothing, and only the repeat's time was examined.
- **Fix:** The shard keeps each account's 32 latest given times exactly, with their rows' dates. Both the repeat and its original then stand for a time, a day or any time, and conflict if those are apart.
- **Test:** `RestartedNumbersTest`.
- **Cost:** Up to 64 numbers for an account in snapshots. A repeat from before all 32 times may differ by 18 hours, and an original with no date from before them is taken to have stated its time.
