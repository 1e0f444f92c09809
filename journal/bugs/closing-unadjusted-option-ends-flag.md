# Closing a doubted option ended its flag

- **Found by:** a tester of options (a model).
- **How it showed:** An assignment on the old strike gave 42,000 for 30,000, and hid a shortfall of 2,400. A closing fill gave 20,000 for 30,000.
- **Cause:** A doubt on an instrument flagged only those who held it.
- **Fix:** Each trade dated from the action on flags its account until the option owes nothing, also if it was booked before the action came.
- **Test:** `OwedTermsTest.whoeverSoldOutSinceTheActionIsFlaggedUntilItsTermsCome`.
- **Cost:** Fills in such an option leave the quick path. A holder that trades it gets the reason twice.
