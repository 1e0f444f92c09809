# A price in pounds was booked as dollars

- **Found by** a tester of the back office (a model).
- **How it showed.** 10,000 shares at £40 were booked at $40, with a note and exit 0.
- **Cause.** A foreign sign was taken for a spreadsheet's formatting if no such currency was defined.
- **Fix.** That exception is deleted. A sign in a heading, as in `Price (£)`, was passed over too, and now counts. `5'120` is read only if one reading is within tenfold of the instrument's price. One test asserted the old note, and that assertion went with it.
- **Test.** `UnclearFilesTest.aTradeIsInTheCurrencyAndTheContractThatItStates`
- **Cost.** A file with a sign that is only formatting must lose it.
