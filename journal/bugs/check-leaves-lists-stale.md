# `check` left a real book's lists stale for good

- **Found by:** the project's own manual.
- **How it showed:** After one run of `check --cluster`, every list and heartbeat was stale.
- **Cause:** The checker's accounts stay, and hold instruments whose feeds end with the run.
- **Fix:** It refuses a cluster with accounts that are neither its own nor beside the benchmark's marker.
- **Test:** `BenchTest.theCheckerLeavesARealBookAlone`.
- **Cost:** None. A cluster that was checked before keeps those accounts.
