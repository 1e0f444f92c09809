# A cold start on slow disks took minutes

- **Found by** a script of a tester of the core (a model), when it was run again.
- **Showed as:** with six million fills to replay, and reads of the fill index that took 5 ms, no node answered within 90 s.
- **Cause:** a replay checks each block of originals against the file that has it, with 16 samples of two reads each: 46,000 reads, or four minutes.
- **Fix:** it reads each such file once, whole, and takes the samples from that copy. A file that is checked for a peer or a backup is read so too.
- **Test:** `LocalIndexTest.aReplayReadsEachFileOnceSoThatASlowDiskDoesNotHoldUpAStart`.
- **Wrong guess:** that the wait for a durable index before a replica first serves was the cause. It only stopped the node from answering while those reads went on, and it stays.
- **Cost:** one file in the heap during a replay, of 12 to 24 MB.
