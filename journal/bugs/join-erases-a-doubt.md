# A join ended the absorbed name's doubts

- **Found by:** A review of the causes of other bugs (a model), and then a run on real nodes.
- **How it showed:** An alias ended `disputed_action`, although nobody had answered it.
- **Cause:** Moving the holdings ended every doubt.
- **Fix:** A dispute moves to the survivor, with what it waits for. Any other doubt about its past becomes `unsure_merger`. Both flag the holders of both names. See [the design](../names-and-joins.md).
- **Test:** `JoinsTest.aDisputeUnderEitherNameFlagsTheHoldersOfBothUntilItsActionIsBooked`.
- **Cost:** None.
