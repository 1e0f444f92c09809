# A price that reached the wrong contract flagged only that one

- **Found by** a property test of a week in random orders, written by a model.
- **Showed** as an old mark with no flag. A price for the new 55 call came before its late split, so it went to the old 55 call, and was answered `saved`.
- **Cause.** Only the contract that had wrongly taken the price was doubted.
- **Fix.** The contract that takes the symbol is flagged too, until it is priced and confirmed.
- **Test.** `OrderPropertyCasesTest.aPriceThatReachedTheWrongContractFlagsTheRightOneToo`
