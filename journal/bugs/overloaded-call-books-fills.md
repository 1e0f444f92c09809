# A call failed as overloaded, and 2,048 of its fills were booked

- **Found by:** A tester of the clients (a model).
- **How it showed:** A client with `failingWhenFull` was given more fills than its window.
- **Cause:** A later run's lack of room was given to the whole call.
- **Fix:** Once any row is taken, the call fails as `UNAVAILABLE`. The same holds for an input that goes to every shard. See [the design](../final-outcomes.md).
- **Test:** `OutcomesTest.aFullWindowFailsNoFillThatIsBooked`.
- **Cost:** Such a failure now waits for the rows in flight.
