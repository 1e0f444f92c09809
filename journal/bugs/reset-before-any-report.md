# A reset before any report was saved could be forgotten

- **Found by:** `AnyVenueTest`, once its model was widened, in seeds 671, 5544 and 8134.
- **How it showed:** A fill was lost with its connection, the venue reset its numbers at another node, and that node died. The next connection ended every flag.
- **Cause:** With no report to tell numberings apart, it took up every earlier connection that had none.
- **Fix:** Each report on a connection carries its Logon's number. One is not taken up if a later connection has used one of its numbers, or a report has come under its Logon's.
- **Test:** `TakingUpTest.aConnectionWithNoReportIsNotTakenUpAcrossANewNumbering`, and those seeds in `AnyVenueTest`.
- **Tried and dropped:** taking any lower number in a later Logon for a reset. Shards can list connections in different orders, and three well-behaved venues in 10,000 were flagged.
- **Cost:** A field in version 5's `SessionProgress`.
