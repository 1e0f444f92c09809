# A mention vouched for a price that its copy did not have

- **Found by:** `AnyCopyTest`, run on 12,000 seeds by a developer of the price desk (a model).
- **How it showed:** In four seeds, the older of two prices for one time was fresh. In each, an instrument had been dropped, and was named again while the copies of its feed disagreed.
- **Cause:** A mention has no price, and the desk compared copies only with what was committed. So it missed three things that happen while a mention is on its way.

  | Seeds | What happened | Fix |
  |---|---|---|
  | 3078 with failing nodes; 3500 with whole seconds | A slow peer's price had won a tie at the leader, and was not committed yet. The leader named the instrument by its own copy, which had the other price | A copy names nothing whose price is about to be replaced by a peer's (`Ties.isOutbid`) |
  | 3050 with whole seconds | A peer came to disagree while its mention waited at the leader. Its report of what it lacks left out instruments that the journal had yet to name | An instrument counts as named from when a site mentions it. So the report has it, and the leader passes over the mention |
  | 332 with whole seconds | A slow peer's price won just after the mention. The rule for handovers waits until a tick's time is 100 ms past, and that second had only just ended | A relay whose own watermark is 100 ms behind the leader's shows such a handover too |

  A run of 20,000 seeds on those fixes failed four more.

  | Seeds | What happened | Fix |
  |---|---|---|
  | 5746 and 8310 with whole seconds | A copy went on from the standing tick, and so forgot its own last price. When a slower copy brought that price back, it raised no dispute | It notes that price as replaced first |
  | 9710 with whole seconds | As 332, but the relay had no watermark | A tie that a peer wins while it says that it is slow is a handover, whatever the tick's time |
  | 6111 with failing nodes | A handover's drop was lost with its term, and the same node led again | A new term repeats the recent drops |

- **Test:** `AnyCopyTest.soItIsWhenAPeersPriceOutbidsTheCopyThatWouldNameIt`, `soItIsWhenADropIsLostWithItsTerm` and `soItIsWithWholeSecondsOnSeedsThatOnceFailed`. Each of these seeds failed before its fix.
- **Cost:** One look at the table for each instrument that is mentioned. A tick costs nothing more, and no message has changed.
