# A dividend counted twice if its payment lay far back

- **Found by:** a tester of options and corporate actions (a model), and then the author of the first fix.
- **How it showed:** Cash paid a dividend, many other movements followed, and then came the late fill that earns the dividend. The account had it twice, with no flag. So it had if the dividend itself came after the shard had forgotten the cash.
- **Cause:** The search stopped after 64 postings of the account, and after the first fix at 1,024. The shard keeps only 65,536 in all. Nothing was flagged when the search was cut short.
- **Fix:** Cash that leaves the search goes into a summary, `OldPayments`: for each account, currency, sign and power of two, the least and the greatest amount and the latest time. It misses no payment, and its size does not grow with their number.
- **Weighed:** Flagging whenever the search is cut short would flag every late fill on a busy shard. A summary alone would double the range of deposits that are flagged on an ordinary day.
- **Test:** `MayBeStatedTest.otherCashDoesNotHideThePaymentFromALateTrade`, `aPaymentIsFoundAfterTheShardHasForgottenItsPosting` and `soIsOneThatLayFarBackAtTheUpgrade`.
- **Cost:** Up to two entries for each power of two in which an account has had cash with no `purpose`, or a dividend's. Other cash costs nothing.
