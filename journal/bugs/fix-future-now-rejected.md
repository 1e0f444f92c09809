# Futures that were named exactly were rejected for a day of delivery, or under a name such as CL0329

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** My five days allowed for neither.
- **Fix.** A day in the month that the name gives passes, unless another contract of that root ends on it. Digits that end a name confirm a stated month.
- **Test.** `UnclearFilesTest.aTradeIsInTheCurrencyAndTheContractThatItStates`
