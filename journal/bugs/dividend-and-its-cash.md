# A dividend counted twice when its payment was loaded as cash

- **Found by:** a tester of the back office (a model).
- **How it showed:** Equity was 260,000 for 240,000.
- **Cause:** Only a worker knows what a dividend paid an account, and only the ledger could flag.
- **Fix:** The worker notes `dividend_twice` in the account, whichever of the dividend, the cash and the trade comes last.
- **Test:** `MayBeStatedTest.cashOfADividendsAmountIsFlaggedWhicheverComesFirst`, `MayBeStatedTest.soItIsIfTheHoldingComesLast`.
- **Cost:** The first fix showed the flag in plain answers and not in details, which the script found. A late trade was compared with only 64 cash movements: see payment-behind-other-cash.md.
