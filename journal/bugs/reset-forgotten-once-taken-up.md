# The Logon that showed a reset was forgotten

- **Found by:** `AnyVenueTest`, at seed 2409756.
- **How it showed:** A venue reset before any report had come, its node died, and it reconnected several times in 4 s. The discarded fills raised no flag.
- **Cause:** A later connection took up the one that showed the reset, and the shard stopped listing that. The next node saw one unbroken sequence.
- **Fix:** A shard lists the first such Logon for as long as the older connection is open.
- **Test:** `AnyVenueTest.aResetIsALossThoughTheConnectionThatShowedItHasBeenTakenUp`.
- **Cost:** None.
