# A witness that fell behind a lone node never caught up

- **Found by:** A tester of the replicated core (a model).
- **How it showed:** It took no more entries, `status` called it voting, and the shard stopped when another site failed.
- **Cause:** Only a leader sent entries, and the witness could skip none without snapshots at two sites.
- **Fix:** It copies committed entries from another witness, and says that it is not able until the leader can reach it.
- **Test:** `NineVotersTest.witnessesThatFellBehindALoneNodeCatchUpFromTheOthers`.
- **Cost:** It copies 1 MiB in each round trip, which is about 30 MB a second on the far link.
