# A returning shard dropped a confirmation

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** a fall from 120 to 12 was confirmed while shard 2 was down. Its holders stayed flagged, and a later misprint of 120 ended their flag: equity 100,000 for 89,200.
- **Cause:** each shard compared the confirmation's time with the time at which it saw the jump itself. A confirmation that was passed over also fell through, and ended the stock's other doubts, such as `disputed_action`.
- **Fix:** shard 1 decides. If the confirmation is about a jump there, it is carried with the price that shard 1 trusts, and ends nothing else. Dating a carried tick by its acceptance was rejected, as it does nothing for a feed's tick, which may reach the shard after the confirmation.
- **Test:** `OneOutcomeTest.aShardThatSeesTheJumpLateTrustsTheConfirmedPrice` and `aConfirmationOfAJumpEndsNoOtherDoubt`.
- **Cost:** a shard that has yet to see the jump flags the old mark until it does. If the price has come back by small steps before a shard returns, it must be confirmed again.
