# An opening position was taken for a repeat of another series

- **Found by:** the wide weeks of `AnyOrderTest`, which a model wrote (seed -268313).
- **How it showed:** After 2 for 1, an account opened with one each of the 27.5 and the 55 call. Both were adjusted before the rows were booked. The 55 call was missing, with no flag.
- **Cause:** The 27.5 call once had the other's symbol. A row is a repeat if its name's former owner was opened with that quantity and has been converted since, and any conversion counted.
- **Fix:** The shard notes the name under which a renamed contract was opened. If that was its own at the cut-off, it came from another row.
- **Test:** `RareWeeksTest`.
