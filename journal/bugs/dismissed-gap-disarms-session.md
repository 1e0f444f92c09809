# After a dismissal nothing flagged the session again

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** A new gap and then a lost connection left A with 300 for 2,100, unflagged.
- **Cause:** The node never learnt of the dismissal, so it told no new gap and renewed no lease.
- **Fix:** A dismissal restarts the lease, and writes off the numbers reported so far. The node reads that back while it has a gap. See [the
  design](../session-progress.md).
- **Test:** `FailoverTest.aDismissalWritesOffOnlyWhatIsMissingByThen`.
- **Cost:** That of the design.
