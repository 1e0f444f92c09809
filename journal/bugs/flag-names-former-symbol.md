# A flag named an option by a symbol that it had lost

- **Found by:** a tester of that day's fixes (a model), as a lead with no script.
- **How it showed:** After a split had renamed a doubted option, `confirm` under the name in its flag was refused, or reached the contract that has the symbol now.
- **Cause:** A doubt keeps the name with which it was raised.
- **Fix:** An option that loses a symbol has its `unadjusted_option` flags raised again under the new one. Other causes still keep the old name.
- **Test:** `OwedTermsTest.itsFlagsNameItByItsPresentSymbol`.
