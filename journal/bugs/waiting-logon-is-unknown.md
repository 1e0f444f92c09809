# A Logon that had been given up was taken for a new numbering

- **Found by:** `AnyVenueTest`, in seed 5995.
- **How it showed:** A well-behaved venue left the gap `reset-V`.
- **Cause:** Its Logon waited at one node behind a dead connection, and the shards were not told of it. The venue went on at another node, which so could not take that connection up. When it was let in at last, its number was an old one.
- **Fix:** The shards hear of a Logon while it waits.
- **Test:** `TakingUpTest.theShardsHearOfALogonThatWaitsBehindAnotherConnection`. The seed passed with only this change and the one for probes.
- **Cost:** A second connection that is refused writes a few entries to the journal.
