# Two sessions booked a spread in both its forms

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** 20 of 20 accounts held each leg twice, unflagged.
- **Cause:** Each looked the order's form up, and then saved its choice.
- **Fix:** The shard flags the account when it saves the second choice.
- **Test:** `UnbookedTradesTest.anOrderThatIsBookedInBothFormsFlagsItsAccount`.
- **What failed:** The legs are still booked twice until an operator busts one form. Refusing the second form needs a new input for a summary's legs,
  and would flag the account as well, since legs are paired in one session's memory.
- **Cost:** Nothing.
