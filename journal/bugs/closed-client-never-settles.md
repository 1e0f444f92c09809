# A closed client's numbers could be used again in another shard

- **Found by** a tester of the clients (a model).
- **Showed as:** a number that was saved 7 s before was saved again.
- **Cause:** only the client told the other shards, and it closed first.
- **Fix:** The shards now [exchange their numbers](../number-exchange.md).
- **Test:** `NumberExchangeTest`.
- **Cost:** see there.
