# A reversal beside a side was booked a second time

- **Found by:** A tester of the CSV loaders (a model).
- **How it showed:** `40000.00,DR` and then `(40000.00),DR` were two debits. `Side=Long, Open/Close=Close` was a purchase, and a deposit with the side `D` was taken out.
- **Cause:** Each row's sign was dropped beside a side, and Open/Close was passed over whenever there was a side.
- **Fix:** A file's sales or debits have one sign beside their side, as under Short. Open/Close beside long or short is harmless only if it says open. `CR` beside a debit, and `D` beside a deposit, are refused.
- **Test:** `UnclearFilesTest.aTradesSideIsNotTakenAloneIfAnotherCellMayReverseIt` and `norIsThatOfCash`.
- **Cost:** A file that writes its sales in both ways is refused.
- **The first fix** missed `S` with `C` in a file that also has `L`, as a second tester (a model) found. Open/Close beside `L` is now never harmless.
