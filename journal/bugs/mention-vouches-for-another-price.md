# A mention vouched for a price that its copy did not have

[Relays now state their sender's progress](../price-positions.md), which fixed the seeds that are called open below. The rest of this page describes version 7.

- **Found by:** `AnyCopyTest`, run on 12,000 seeds by a developer of the price desk (a model).
- **How it showed:** In four seeds, the older of two prices for one time was fresh. In each, an instrument had been dropped, and was named again while the copies of its feed disagreed.
- **Cause:** A mention has no price, and the desk compared copies only with what was committed. So it missed three things that happen while a mention is on its way.

  | Seeds | What happened | Fix |
  |---|---|---|
  | 3078 with failing nodes; 3500 with whole seconds | A slow peer's price had won a tie at the leader, and was not committed yet. The leader named the instrument by its own copy, which had the other price | A copy names nothing whose price is about to be replaced by a peer's (`Ties.isOutbid`) |
  | 3050 with whole seconds | A peer came to disagree while its mention waited at the leader. Its report of what it lacks left out instruments that the journal had yet to name | An instrument counts as named from when a site mentions it. So the report has it, and the leader passes over the mention |
  | 332 with whole seconds | A slow peer's price won just after the mention. The rule for handovers waits until a tick's time is 100 ms past, and that second had only just ended | See 9710 and 10003 |

  A run of 20,000 seeds on those fixes failed four more.

  | Seeds | What happened | Fix |
  |---|---|---|
  | 5746 and 8310 with whole seconds | A copy went on from the standing tick, and so forgot its own last price. When a slower copy brought that price back, it raised no dispute | It notes that price as replaced first |
  | 9710 with whole seconds | As 332, but the relay had no watermark | A tie that a peer wins while it says that it is slow is a handover, whatever the tick's time |
  | 6111 with failing nodes | A handover's drop was lost with its term, and the same node led again | A new term repeats the recent drops |

  The next 20,000 failed six.

  | Seeds | What happened | Fix |
  |---|---|---|
  | 10003, 10540, 10754, 19384 and 19613 with whole seconds | In the four that were traced, a copy over 200 ms late won a tie with a price from before the journal's watermark. Its next price came just too late | A copy that is 175 ms late withholds such a price. If it could not know, the leader drops what it has won once another copy is 50 ms ahead of it |
  | 12267 with failing nodes | A node that had just started took a price from a lagging image, and relayed it 200 ms later, when its copy had restarted with another | **Open:** `soItIsOnEverySeed` is expected to fail. Withdrawing the price at the second image would lose a true correction if that image came from a cache |

  **The bug is narrowed, and still open.** The final code was run on seeds 100001 to 110000 in each of three forms. These failed, and each fails on the earlier code too:
  105102, 106147 and 107111; 100459 with failing nodes; and 106990 and 109675 with whole seconds.
  In the three that were traced, a slow copy relayed an ordinary tick, which met a prompt copy's later price for the same time only at the leader, and won as the higher.
  `soItIsOnEverySeedWithWholeSeconds` is expected to fail. Each round of single fixes has left about as many seeds. A relay that always said how far its copy had come would let the leader order any two such prices, and needs a new message.

- **Test:** `AnyCopyTest.soItIsWhenAPeersPriceOutbidsTheCopyThatWouldNameIt`, `soItIsWhenADropIsLostWithItsTerm` and `soItIsWithWholeSecondsOnSeedsThatOnceFailed`. Each of these seeds failed before its fix.
- **Cost:** One look at the table for each instrument that is mentioned. A tick costs nothing more, and no message has changed. Of two million simulated reads of a feed with whole seconds, whose handlers conflate and overtake each other, 19 are stale where none was. If all its copies are 120 ms late, 1.7% are where 1.3% were.
- **What failed:** The leader first dropped what any copy 100 ms late had won. With every copy 120 to 160 ms late, a quarter of the reads were then stale, against one in a thousand before and now.
