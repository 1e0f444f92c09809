# A backlog at the peak never drained (one cause fixed)

- **Found by:** The project's own records, and reproduced by a tester of the peak (a model).
- **How it showed:** After eight faults of under 3 s, a shard booked 54,000 queued fills a second for minutes, where it takes 400,000 live ones.
- **Cause:** The core referred every fill that was older than the latest opening, statement, dividend, split or renaming in the whole shard. Every queued fill is, so the queue went through the back office's slow path, and grew.
- **Fix:** `Clearance.clearsEarlier` compares such a fill only with the dated inputs of its own account, name and instrument. A live fill still stops at the first comparison.
  The back office used to pay a dividend of zero to a trade from before another stock's ex time. Both paths must leave the same state, so version 7 drops that payment, and earlier versions keep the slow path.
- **Test:** `TradingCoreTest.laterInputsAboutOtherAccountsAndStocksLeaveABacklogToTheCore` counts the fills that the core books. `aBacklogAmongEveryKindOfAction` compares both paths' verdicts, effects and state, and passed 4,000 seeds.
- **Cost:** A few look-ups for each queued fill.
- **Open:** We ran the finder's command again on 410b0acc, on 32 idle cores: `check --scale 1 --seconds 120 --seed 7105 --faults KILL,PAUSE,PARTITION`. It reported no broken promise through nine faults, but had not ended
  five minutes after the last, when we stopped it. We did not measure the rate, so we don't know whether the backlog or the final recomputation took that time.
  A third run, on 10be2c9c and on cores that other work kept full, was still draining nearly three minutes after its load ended, at 67,000 positions a second. No fill was on the slow path in the leader's profile.
  Over half of its ledger thread went to probing the ExecID filters, and a fifth to snapshots. `check` makes nodes take a snapshot every 256 KiB of journal, and by our reading that also cuts index segments to a 256th of their size. We have not separated that from the busy machine.
  A fourth run, on d485ab10 with the default size of snapshots and a build beside it, broke Heals at its third fault: 60 s after a kill, site a still gave no acknowledgement or fresh answer. We kept no logs, and have not traced it.
