# Other cash hid a dividend's payment from a late trade

- **Found by:** a tester of corporate actions (a model).
- **How it showed:** Cash with the purpose `dividend`, 70 small movements, and then the late fill that earns the dividend: equity was 1,930 for 930, with no flag.
- **Cause:** A late trade was compared with its account's latest 64 movements only, whatever their purpose.
- **Fix:** The kept postings whose purpose is `dividend` have an index by account, and all are compared. So is all cash with no purpose among the account's latest 1,024 postings.
- **Test:** `MayBeStatedTest.otherCashDoesNotHideThePaymentFromALateTrade`.
- **Since version 8:** the bounds of 1,024 and 65,536 postings no longer hide a bust or a correction. See [recovery.md](../bugs-of-0.6/recovery.md).
