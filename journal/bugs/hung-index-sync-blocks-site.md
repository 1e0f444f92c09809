# A hung sync of the fill index blocked its site

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** While the index's syncs hung and the journal's worked, each resend or bust of an older fill got 503 at that site, and the node stayed ready.
- **Cause.** Searches queue behind the index's writes, and only a hung read made a node step aside.
- **Fix.** Writes and syncs in the data folder's subfolders are timed as reads are. The journal and the snapshots have guards of their own.
- **Test.** `FileDiskTest.andOfWritesAndSyncsThere`.
- **Cost.** None.
