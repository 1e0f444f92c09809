# `status` did not show the version of the rules

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** the changelog says to stop loading fees as cash once `status` shows version 5, and it showed only the release.
- **Cause:** no node reported that version.
- **Fix:** the gauge `rules_version`, and a line for each shard under the table. A column would have moved those that scripts read.
- **Test:** `UpgradeIT`.
- **Cost:** None.
