# A commission that came after a statement was never taken

- **Found by:** a tester of the clients and connectors (a model).
- **How it showed:** A capture stated a commission of 500 after a statement that had no break, or only positions. It was not taken, and a later bust gave it back. Nothing was flagged.
- **Cause:** Any cut-off that covered a trade was assumed to have its charges.
- **Fix:** Only a cut-off with cash counts, and its statement can have had the charges only as a break. With no break in that currency they are taken, and a comparison that is under way is voided. One break of just their amount stands for them, once. After any other, nothing can tell, so the account keeps the statement's cash and is flagged `charge_after_statement`. Taking them too was the other choice, but a statement usually has its trades' commissions.
- **Test:** Four tests in `LateChargesAndBustsTest`.
- **Cost:** A firm whose commissions reach it only after the statement that has them is flagged until the next one.
