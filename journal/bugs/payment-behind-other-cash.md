# Other cash hid a dividend's payment from a late trade

- **Found by:** a tester of corporate actions (a model).
- **How it showed:** Cash with the purpose `dividend`, 70 small movements, and then the late fill that earns the dividend: equity was 1,930 for 930, with no flag.
- **Cause:** A late trade was compared with its account's latest 64 movements only, whatever their purpose.
- **Fix:** The kept postings whose purpose is `dividend` have an index by account, and all are compared. So is all cash with no purpose among the account's latest 1,024 postings.
- **Test:** `MayBeStatedTest.otherCashDoesNotHideThePaymentFromALateTrade`.
- **Still open:** A payment with no purpose behind 1,024 of its account's postings is missed, and so is any behind 65,536 of its shard's. The first bound limits the work for each late trade.
