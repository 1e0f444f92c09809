# One thread's fills were journaled out of order after an outage

- **Found by:** A tester of the clients (a model).
- **How it showed:** With two nodes down for 4 s, the journal of 889 fills stepped back five times.
- **Cause:** A batch that a node had given up on rested at the client, while later ones stayed at the node or went on to it.
- **Fix:** At the node, `InputOrder` declines and withdraws all behind a declined batch until it is sent again. At the client, `Line` moves or rests them together. Each batch names the oldest that it must not pass.
- **Test:** `CallOrderTest.laterFillsDoNotPassOneThatANodeHasDeclined`.
- **What failed:** Holding later calls only at the client is not enough: those already at the node still pass. A node that declines until it sees a resend never sees one if the client succeeds elsewhere.
- **Cost:** One declined batch has all behind it sent again. With several shards, firm-wide inputs are not in line, since they are declined for as long as any shard is down.
