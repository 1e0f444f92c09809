# A shard in recovery said flatly that an account did not exist

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** `get` of a lost account said "there is no account".
- **Cause:** a query's failure has no envelope, and only the gateway's plain read asked for one.
- **Fix:** while a recovery is open, every query for an unknown account fails as unavailable, with the cause. `get --json` asks such a query when its read finds nothing.
- **Test:** `DisasterIT`.
- **Cost:** the client tries the other sites until its time is up, so the message takes 10 s.
