# A failover between a spread's forms doubled its legs, lost its charges or left a flag

- **Found by:** a tester of the FIX fixes (a model).
- **How it showed:** Legs under another OrderID were booked beside their summary if they were unmarked or had another time. A summary with no leg prices lost its commission. Unmarked or equal legs stayed flagged.
- **Cause:** What tied the forms was in one node's memory, and [aliases](failover-inside-spread.md) had saved only a part.
- **Fix:** The shard keeps the traces that the memory is made of. Charges that come before their leg is paired wait for it. [The design](../spreads-across-nodes.md) has the options.
- **Test:** `AnySpreadTest`, and in `BookerTest` `unmarkedLegsOfOtherOrdersAreTiedToTheirSummaryAcrossARestart`, `laterLegsOfAnotherOrderAreNotBookedBesideTheirSummaryAfterARestart`, `chargesWaitForALegAcrossARestart` and `aRestartBetweenTheFormsOfASpreadDoublesNothingAndFlagsNobody`.
- **Cost:** One query for each shard after a Logon, and a new part in snapshots.
