# A bond with a factor lost its floor

- **Found by:** A tester of the clients (a model).
- **How it showed:** A current face of 2,000,000 at 10 needed 50,000 for 140,000.
- **Cause:** Only a multiplier of exactly 0.01 had the floor.
- **Fix:** Any multiplier up to 0.01 has it.
- **Test:** `EqualTermsTest.aBondsFloorIsOnItsCurrentFace`. It shows the old result under version 6 first.
- **Cost:** None.
