# An exercise stood after its purchase was busted

- **Found by:** a tester of options (a model).
- **How it showed:** The account held 1,000 shares and -10 calls, with no flag.
- **Cause:** The holding was checked only as the exercise was booked.
- **Fix:** A bust, or a late fill from before a delivery, that goes against it takes it back and has it checked again. See [owed terms](../owed-terms.md).
- **Test:** `DeliveryOrderTest.itWaitsIfItsContractsWereBustedOrSoldBefore`, in every order.
- **Cost:** A shard keeps each delivery until its option is forgotten, and fills in such an option leave the quick path. The account is `incomplete` for one commit.
