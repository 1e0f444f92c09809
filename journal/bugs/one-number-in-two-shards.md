# One fill was booked in two shards

- **Found by** a tester of the back office (a model).
- **Showed as:** a file that was loaded again 6 s later with an account in another shard left both accounts holding the fill, unflagged.
- **Cause:** each shard judged a number alone, and only the Java client told the others, of long runs.
- **Fix:** The shards now [exchange their numbers](../number-exchange.md).
- **Test:** `NumberExchangeTest`.
- **Cost:** see there.
