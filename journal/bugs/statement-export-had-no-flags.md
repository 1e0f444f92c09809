# Exports of positions and cash had no flags

- **Found by:** A tester of the desk's tools (a model).
- **How it showed:** A half-loaded account and one with a trade in suspense were exported as whole.
- **Cause:** `Inventory` held no reasons.
- **Fix:** Each account has the incomplete reasons of a read at the same tag. HTTP lists them, and the command prints them to standard error. See [the design](../flags-of-queries.md).
- **Test:** `QueryFlagsTest.everyQuestionAboutAnAccountHasTheDoubtsOfARead`.
- **Cost:** Each export, and each query of a reconciliation, also does the work of a list of shortfalls. A shard gives the reasons only once it runs version 7.
