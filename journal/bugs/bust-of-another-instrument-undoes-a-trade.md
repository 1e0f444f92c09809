# A bust with unreadable figures undid its trade

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A purchase of IBM was undone, with no flag, by a bust of a put on MSFT, of a CL future, or of IBM in euros.
- **Cause:** Whatever could not be read of a bust counted as not stated.
- **Fix:** Only an absent field is passed over. A product's code with too few terms must be the root of the traded contract.
- **Test:** `StatedFieldsTest.aBustWhoseFiguresCannotBeItsTradesUndoesNothing`.
- **Cost:** A venue's sloppy bust now flags its account, and is booked by hand.
