# A shard that was converted on real hosts elected nobody

- **Found by:** A tester of the replicated core (a model).
- **How it showed:** After the manual's steps, all six witnesses counted as damaged.
- **Cause:** Seeding started a high-water file on the node's host, which did not move with the folder.
- **Fix:** A seeded folder has none until it first starts.
- **Test:** `WitnessesIT.aClusterOfThreeConvertsWithWhatOnlyTwoSitesHadSaved` now deletes any such file.
- **Cost:** None.
