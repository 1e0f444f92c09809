# A shard that had been away took a revoked token's fills

- **Found by:** A tester of the connectors (a model).
- **How it showed:** Shard 1 was paused during a revocation, and booked two or three of the token's fills as it came back. Restarted while shard 2 was down, it booked them without end.
- **Cause:** A revocation can enter at any shard, but shard 1 never doubted that it had them all.
- **Fix:** A node that has been cut off vouches for no token until it has asked the other shards once.
- **Test:** `ReturnTest`, which was not run without the fix. In one run of the tester's script the pause let no fill through.
- **Left:** A shard that does not answer is taken to have revoked nothing, so the second case stays, and the script is expected to fail. To wait for it would lock every venue out of a restarted node while any shard is down.
- **Cost:** One round of questions after an outage of over a second, or up to two seconds if another shard is down.
