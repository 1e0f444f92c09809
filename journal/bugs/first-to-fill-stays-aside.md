# The first node to fill stayed aside in a shard that was full

- **Found by** CI, in `FullHeapIT`.
- **How it showed.** All three nodes of a full shard were killed and started again. Two served. The third said "its heap is full and its peers' are not", though all three were full and of one size, and it never came back.
- **Cause,** by reading the code beside that run's statuses. A node replayed faster than its peers, so for a moment two had room and it stepped aside. A node that has stepped aside stays there until it has caught up, as it might run out
  while it applies what it missed. It applies nothing there, so only a freer heap could end that. Had two done so on each other's old reports, the shard would have stopped.
- **Fix.** A member's report has the size of its heap. Once a peer whose heap is no larger is full, what that peer holds fits here too, and the node goes on. A smaller heap stays aside.
- **Test.** `ShardRoomTest.theFirstToReplayAFullShardComesBackOnceAPeerOfItsSizeIsFull`, which fails without it, and `butASmallerHeapStaysAsideWhenItsPeersAreFull`. `FullHeapIT` is unchanged.
- **What failed.** I weighed letting any node go on to the last third of its reserve while a peer is full. A small heap would then stop the shard's splits. A test in the simulator was dropped, as its judge allows no refusal of a good call.
- **Cost.** A few bytes in each report. A node whose heap is filled by something that its peers lack can run out when it goes on, and must then be started again.
- **Limit.** A node whose heap is even a little smaller than its peers' still stays aside, as its status says. A tester's six cold restarts of a full shard all held, but may not have reached the new way back.
