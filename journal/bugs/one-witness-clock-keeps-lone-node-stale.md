# One witness's slow clock kept a lone node stale

- **Found by:** A tester of the core (a model).
- **How it showed:** A node that had restarted beside two dead ones was stale for good, even after the witness was corrected and restarted.
- **Cause:** It listened only to the first witness process that answered.
- **Fix:** A witness at each other site votes, and one that has been silent for a second is replaced.
- **Test:** `WitnessClockTest`.
- **Cost:** None.
