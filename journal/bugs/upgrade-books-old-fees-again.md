# A resend after the upgrade took old commissions again

- **Found by:** Two testers, of the connectors and of the operator's tools (models).
- **How it showed:** Commissions that had been loaded as cash under 0.4.0 were booked when another node asked for the day again: 3,000 for 1,500.
- **Cause:** Charges were paid for any booked trade that had none yet.
- **Fix:** The shard keeps the time of the upgrade. A trade from before it is charged only if it was first seen afterwards. A new correction that states charges of an old trade flags the account.
- **Test:** `LateChargesAndBustsTest.aTradeThatWasBookedBeforeTheUpgradeIsNotChargedWhenItIsResent`.
- **Wrong guess:** The trade's time alone, which would drop the charges of all that was traded during the stop.
- **Cost:** Executions dated up to a minute after the upgrade take the slower path.
