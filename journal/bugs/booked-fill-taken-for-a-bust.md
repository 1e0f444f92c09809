# Booking one late fill and dismissing another raised a false flag

- **Found by:** a tester of the core (a model), with the recorder. An earlier one had blamed the checker.
- **How it showed:** The account said `bust_after_statement`, though it never had a bust or a correction.
- **Cause:** A fill that is booked past a cut-off is posted as an amendment, and a dismissal took any amendment since the cut-off for one that the comparison had allowed for.
- **Fix:** Amendments are noted when the cut-off is set, so only those that a comparison can have seen count.
- **Test:** `MayBeStatedTest.oneLateFillIsBookedAndAnotherDismissed`.
- **Left:** A fill that is booked between a later statement's cut-off and its `--apply` still counts. That comparison does allow for it either way, and may have taken the dismissed trade for it.
