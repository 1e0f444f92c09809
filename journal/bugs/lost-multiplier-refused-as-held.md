# A recovered shard refused a multiplier that it had lost

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** A multiplier was changed after the backup, and then traded. The runbook had the fills sent again before the instruments, so shard 1 refused the change as held, and required 125 for 1,250 with no flag once the recovery was dismissed.
- **Cause.** The check that protects holdings from new terms took the shard's terms for the right ones.
- **Fix.** While its recovery is open a shard does not object. The change flags all who have traded the instrument there, flat or not, and every other holder. The runbook sends such changes first.
- **Test.** `RecoveredShardTest.aLostMultiplierIsTakenThoughTheInstrumentIsHeldAndFlagsWhoeverHasHadIt`
- **Not chosen.** Flagging on the refusal: a refusal is not journaled, and the shards would keep different terms for as long as anyone held the instrument.
- **Cost.** During a recovery a mistaken change is flagged rather than refused, unless another shard holds the instrument. Trades that were rightly booked by the old terms are flagged too.
