# The next quarter's future was booked in this one

- **Found by** a tester who worked from other projects' bug reports (a model).
- **How it showed.** A roll netted to nothing, and the front month's expiry closed the holding.
- **Cause.** A stated day of expiry was allowed the three months that lie between some contracts' months and their expiries.
- **Fix.** A day must be within 5 days of the defined expiry, or 45 beside a contract month, as it may be that of delivery. A month beside a name that has none must be the expiry's. FIX shares this code.
- **Test.** `UnclearFilesTest.aTradeIsInTheCurrencyAndTheContractThatItStates`
- **Cost.** A future with no defined expiry and no month in its name still takes any date.
