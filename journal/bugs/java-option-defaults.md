# `Instrument.option` ignored its underlying's terms

- **Found by:** A tester of the clients (a model).
- **How it showed:** Puts on a future needed 5,940.25 for 59,402.47.
- **Cause:** The factory states dollars and a multiplier of 100, and a shard can't tell those from chosen ones.
- **Fix:** Such an option flags `mixed_units`. The factory is unchanged, since another return type would break its callers.
- **Test:** `MixedUnitsTest`. It shows the old result under version 6 first.
- **Cost:** A true multiplier of 100 on a future with another needs a `deliverable`.
