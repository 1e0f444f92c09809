# A slow source's numbers could be used again in another shard

- **Found by** a tester of the clients (a model).
- **Showed as:** the same after 10 s, with a fill each second.
- **Cause:** the client settled a page of numbers only when it was full or idle.
- **Fix:** The shards now [exchange their numbers](../number-exchange.md).
- **Test:** `NumberExchangeTest`.
- **Cost:** see there.
