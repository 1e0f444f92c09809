# A flag named an option by a symbol that it had lost

- **Found by:** a tester of that day's fixes (a model), as a lead with no script.
- **How it showed:** After a split had renamed a doubted option, `confirm` under the name in its flag was refused, or reached the contract that has the symbol now.
- **Cause:** A doubt keeps the name with which it was raised.
- **Fix:** Every doubt on an instrument follows its symbol. The first fix did that only for `unadjusted_option`.
- **Test:** `OwedTermsTest.itsFlagsNameItByItsPresentSymbol`, `ActionOrderTest.aFlagNamesARenamedOptionByItsPresentSymbol`.
