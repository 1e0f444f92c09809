# A partial copy of trade captures was never noticed if it was the quicker

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A second copy lacked every third capture for 40 s, and still stood in when the main copy dropped. An account held 110 shares of 120, with no flag.
- **Cause:** [The comparison of copies](partial-copy-stands-in.md) took every report but a plain fill for a possible repeat, even one that the copy had saved first. Each such capture hid one that the copy lacked.
- **Fix:** A report of a trade is no repeat if the copy saved all of it, whatever its form.
- **Test:** `TallyTest`.
- **Rejected:** Counting only duplicates as repeats. Two whole copies may each save one side of a capture or one leg of a spread, and would then be taken for partial.
- **Not mended:** A bust, a correction or a summary that books no leg still hides one missing fill. `TallyTest.aBustThatACopyBringsFirstDoesNotPassForARepeat` is expected to fail.
- **Cost:** None. The tally reads each batch's results once less.
