# Stated fields were dropped during an upgrade

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** With two of three nodes upgraded from 0.5.0, `stated_at` and `good_until` were dropped from rows that were answered as saved. An account needed 30,000 where 90,000 was right, with no flag.
- **Cause:** Those fields were marked dispensable, so that the gateway's own mark on an undated row would not hold the row up. A sender's value was stripped with it.
- **Fix:** An input that states a new field waits for its version. Only the product's own mark on an undated row, and what it derives from a message that the old release took as it was, are left out.
- **What is still left out under version 5:** A dividend's `type = regular`, which that version presumes, and the time of an execution's bust. The FIX connector fills that time in for every bust, so holding those back would stop a drop copy for the whole upgrade. Version 5 flags a bust that a statement may include, whatever its time.
- **Tests:** `VersionedInputsTest`, whose old cases required the stripping, and `SubmitTest`.
- **Cost:** A sender that switches to a new field before the upgrade has ended gets 503, as the manual says.
