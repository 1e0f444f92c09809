# A member that needed over a minute to catch up stayed behind through an overload

- **Found by:** The project's own records.
- **How it showed:** By reading. The leader halved its intake for only 60 s after a member's return, however fast that member was gaining.
- **Cause:** The limit was meant for a member that is too slow for its shard, but it counted from the return.
- **Fix:** `CatchUpReserve` counts the 60 s from when the member last made up a tenth of the entries that it lacks. The member's own figure for its lag was no use here, as it grows until the member reaches the first commit that it heard of.
- **Test:** `CatchUpReserveTest`.
- **Cost:** In a lasting overload, the intake is halved for longer.
