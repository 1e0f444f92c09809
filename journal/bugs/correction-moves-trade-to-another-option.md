# A FIX correction of a price moved its trade to another option

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** It repeated its trade's terms after a split, and found the option that had them by then.
- **Cause:** Its terms were read at its own time, or at a fixed hour of its trade date.
- **Fix:** If the possible times of its trade give different contracts, a bust or correction is read again at that trade's time. Such a correction is held, with a flag, until its trade comes.
- **Test:** `ReportReaderTest.anOptionIsFoundByTheTermsThatItHadAtTheTradesTime`.
- **Cost:** Two more searches for each amendment near a corporate action.
