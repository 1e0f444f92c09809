# Busts of fills from before hundreds of splits held up a shard

- **Found by:** a reader of the project's own records (a model), and shown by a checker of the known issues (a model).
- **How it showed:** 9,000 busts of fills from before 900 splits cost the shard its leader, and reads failed.
- **Cause:** a bust goes through every split since its fill, as a late fill does, and only late fills had a bound.
- **Fix:** the same bound of 32 splits. Past it a bust or a correction is refused, and flags its account.
- **Test:** `ActionOrderTest.soIsItsBust`.
- **Cost:** such a trade must be put right by one in today's shares.
