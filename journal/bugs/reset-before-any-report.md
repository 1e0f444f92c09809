# A reset before any report was saved could be forgotten

- **Found by:** `AnyVenueTest`, once its model was widened, in seed 671.
- **How it showed:** A fill was lost with its connection, the venue reset its numbers at another node, and that node died. The next connection ended every flag.
- **Cause:** With no report to tell numberings apart, it took up every earlier connection that had none.
- **Fix:** Each report on a connection carries its Logon's number. One is not taken up if a later Logon had a number that it had used.
- **Test:** `TakingUpTest.aConnectionWithNoReportIsNotTakenUpAcrossANewNumbering`, and that seed in `AnyVenueTest`.
- **Cost:** A field in version 5's `SessionProgress`.
