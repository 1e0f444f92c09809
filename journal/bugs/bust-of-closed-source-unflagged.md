# A bust of a closed source's fill flagged nobody

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** It was refused, and the trade stood with no flag.
- **Cause:** Only the bust's own source was thought of.
- **Fix:** A sound amendment whose trade can no longer be found flags its account.
- **Test:** `LateChargesAndBustsTest.aBustOfAClosedSourcesFillFlagsItsAccount`.
