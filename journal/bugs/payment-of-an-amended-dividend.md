# A dividend's payment counted twice if an amendment had changed the dividend

- **Found by:** the property test of a week in random orders, which a model wrote.
- **How it showed:** Cash was 60 off, with no flag. The bank paid on 100 shares, the trade was corrected to 50, and the payment was then loaded as cash.
- **Cause:** A payment was recognised only by its amount, and an account keeps only what the dividend comes to now.
- **Fix:** Once a bust or correction has crossed an ex time, also of a trade that waits, any cash with no purpose in that currency may be the payment. No former amount is kept: corrections that come out of order skip some.
- **Test:** `MayBeStatedTest.aBustedTradesDividendMayHaveBeenPaidWhicheverComesLast`.
- **Wrong guess:** The cash for an exercise's fraction had no purpose, and raised the flag in the manual's order. It now has one, and so have FIX charges.
- **Cost:** It looks at an account's latest 1,024 postings, among the shard's latest 65,536.
