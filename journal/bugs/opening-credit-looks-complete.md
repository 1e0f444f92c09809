# An account that opens with a credit looks complete before its positions

This is open.

- **Found by:** a tester of options and corporate actions (a model).
- **How it showed:** Between the loads of accounts and positions, equity was 510,000 for 10,000.
- **Cause:** Only a debit is flagged. A credit may be the proceeds of short sales.
- **Tried, and undone:** Flagging a credit that comes with a cut-off. Every account that really holds only cash was then flagged after a take-over, until an operator
  dealt with it. Two scripts of other bugs met that flag in their plain set-up. Ending it with the load of any positions would hide a second file.
- **No fix is possible** that leaves a new client's account quiet: [no sign](no-sign-in-the-back-office.md).
- **Fixed in version 6:** [an opening now says where it ends](../stated-times-and-ends.md). `OpeningEndTest` holds that.
