# A new contract took a forgotten one's last tick

- **Found by** a tester of the clients (a model).
- **How it showed.** A future under a reused name was marked at 55 for 60, fresh and unflagged.
- **Cause.** A publisher's image has every tick that it ever had, and the shard kept nothing of the name's last owner.
- **Fix.** A tick from before the forgetting is passed over, and is no mention. See [one-gate-for-marks.md](../one-gate-for-marks.md).
- **Test.** `ConsistentTermsTest.aForgottenContractsTickDoesNotPriceTheNextOwnerOfItsName`.
- **Cost.** A week of forgotten names in the state.
