# A leader whose entries reached nobody stayed in office

- **Found by** the project's own records.
- **How it showed.** Its heartbeats arrived and its bulk traffic did not, so nothing was saved.
- **Cause.** Any acknowledgement kept it in office.
- **Fix.** If both followers answer for 5 s and get nothing, it steps down. It stays out of the election for a second, since its undelivered entries would win it, and is not handed the shard for 30 s. Staying out is what a voter with a stalled disk already does, so no rule of counting changes.
- **Test.** `ReplicationTest.aLeaderWhoseHeartbeatsArriveAndWhoseEntriesDoNotGivesWay`.
- **Cost.** If both followers stop taking entries for 5 s for reasons of their own, the leader changes for nothing.
