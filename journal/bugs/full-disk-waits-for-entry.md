# A full shard waited for an entry before freeing its own room

- **Found by** a tester of the core (a model).
- **How it showed.** With no feed, disks just under the reserve refused fills for good, though one snapshot would have given the room back.
- **Cause.** An early snapshot began only when an entry was applied.
- **Fix.** It begins whenever it is due.
- **Test.** `StepAsideTest.aNodeThatIsShortOfRoomTakesASnapshotThoughNoEntryComes`.
- **Cost.** None.
