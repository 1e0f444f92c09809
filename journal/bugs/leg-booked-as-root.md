# A futures spread's legs were booked in a stock

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** Both legs went to the stock CL, for a requirement of 0.
- **Cause:** A leg's kind came only from its own fields.
- **Fix:** A bare leg has its summary's kind. A description such as CLZ9 whose root is the Symbol names the contract, defined or not. Legs that buy
  and sell one instrument are rejected.
- **Test:** `ReportReaderTest.aLegIsNeverBookedAsItsProductsCode`.
- **What failed:** That at first rejected the stock leg of a buy-write, as a tester saw. A leg now stays a stock if the options beside it have terms or names of their own.
- **Cost:** Nothing.
