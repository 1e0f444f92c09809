# A failover between a spread's two forms booked both, or left a flag

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** Marked legs under another OrderID were booked beside their summary. With the same OrderID, the account stayed flagged.
- **Cause:** Only the dead node's memory had the first form's legs.
- **Fix:** A marked leg, or a summary's, is saved with an alias that is made of its figures and time, and with another once it is paired. `BookedLegs` finds it by those.
- **Test:** `BookerTest.aNodeThatTakesOverBetweenTheFormsOfASpreadFindsTheFirst` and `aLegThatWasPairedBeforeARestartDoesNotStandForAnEqualOne`. Three cases of the older test of restarts now end with no flag.
- **Tried and dropped:** On paper only: asking the venue for its last few hundred messages, to fill the new node's memory. It needs a venue that keeps them, and changes what every Logon asks for.
- **Later:** [Unmarked legs, and those of another time](failover-forgets-a-spread.md).
- **Cost:** Two more identities for each leg, and four more in its look-up.
