# An exposure left out accounts with unbooked trades

- **Found by:** A tester of the desk's tools (a model).
- **How it showed:** Three accounts were flagged for unbooked purchases of ELM. `exposure ELM` named none, and was not incomplete.
- **Cause:** Its reasons came only from accounts that had a lot in the instrument.
- **Fix:** It lists as `doubtful` each other account with a doubt that names the instrument, an option on it, an unknown instrument or none. So it does one whose ten reasons may have left such a doubt out.
- **Test:** `QueryFlagsTest.anExposureNamesTheAccountsWhoseDoubtsMayHideAHolding`.
- **Cost:** A gap in a FIX session makes every exposure incomplete. All accounts were valued for an exposure already.
- **Not chosen:** Listing every flagged account, as one suspect mark would then flag the exposure of every instrument.
