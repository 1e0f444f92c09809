# An opening under a reused ticker kept the old company

- **Found by** a tester of the clients (a model).
- **How it showed.** FB had become META, and a new listing had taken FB. An opening with 100 FB came before that second change of symbol. The account held 100 META, with equity 6,000 for 3,000 and no flag.
- **Cause.** A late change of hands doubted only the booked fills since its time. Openings are not among those, and nor are rows in suspense, which wait under the old company's present symbol.
- **Fix.** It also flags those who hold the old company from an opening that is as of its time or later, and those with such an opening or trade in suspense.
- **Test.** `SymbolChangeTest.anOpeningThatCameBeforeALateChangeOfHandsIsFlagged`, `soIsAFillThatWaitedForItsAccount`
- **Cost.** The name that a row came under is not kept, so an account that opened with META is flagged too, until its next statement. A change that comes before the openings flags nobody.
