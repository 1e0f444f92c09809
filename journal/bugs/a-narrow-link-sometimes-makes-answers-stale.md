# A flood over a narrow link sometimes makes answers stale

- **Found by:** A developer (a model), when an unrelated change shifted the simulator's random numbers.
- **How it showed:** `FlowControlTest.aShardGoesAtThePaceOfANarrowLink` had one or two answers that were rightly flagged stale. Release 0.5.0 fails it on 6 of the seeds 1 to 120.
  Version 6's work shifted the random numbers again, and then 12 failed, among them two of the four that the test runs. The new audit of feeds' copies was suspected, and had no part in the runs that were traced.
- **First cause:** The link reconnects as the flood begins, and loses the entries in flight. The leader resent them only when the follower reported the gap. By then 100 ms of new entries were queued ahead of them, and the follower could apply none.
  The leader now resends as soon as a link has reconnected, if it heard from the follower within the last 300 ms.
- **Second cause:** A follower reported its pace only when it lagged or had moved on. While one large entry crossed the link it did neither, so after three beats the leader forgot it, and then gave it the widest window.
  A follower now goes on reporting for 125 ms.
- **Result:** With the first fix 4 of 200 seeds failed, and with both 2 of 240.
- **Tried and dropped:** Resending at every report that messages may have been lost. When the link has kept its queue, that sends the whole queue twice: 13 of 120 seeds failed, with up to 25 stale answers.
- **Third cause:** In both remaining seeds one message was lost in the middle of the flood, and its repair waited behind about 100 ms of entries.
  A repair of up to 118 kB now goes as urgent messages. With 1% of messages lost, the seeds 1 to 200 then passed. A larger repair, or an entry over 59 kB, still queues.
- **Fourth cause:** Version 8's messages shifted the random numbers, and seed 22 then lost two entries 18 ms apart. The leader believed a report of a gap only once the follower had seen the marker that follows
  the previous repair, and that marker waited 89 ms in the link's queue. A gap beyond everything that has been resent is now repaired at once.
- **Tests:** `NarrowLinkTest`, and `ReplicationTest.theSecondOfTwoGapsIsRepairedWithoutWaitingForANarrowLinksQueue`.
