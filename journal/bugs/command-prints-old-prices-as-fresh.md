# Commands printed the ages that answers had on arrival

- **Found by:** A tester of the clients (a model).
- **How it showed:** `export` printed 144 ms for a price 793 ms old.
- **Cause:** Nothing counted the time of sorting and printing.
- **Fix:** `export` ages each row as it writes it, and the other commands go through `Seen.written`. See [the design](../one-envelope.md).
- **Test:** `AnswerCsvAgeTest`.
- **Cost:** The later rows of a long export are stale. A command may ask twice.
