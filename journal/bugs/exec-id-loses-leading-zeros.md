# An ExecID that had lost its leading zeros was booked again

- **Found by:** A tester of the CSV loaders (a model).
- **How it showed:** A file of executions that a spreadsheet had saved gave `123` for `000123`, and the account held 200 shares for 100, with no flag.
- **Cause:** An ExecID is text, and nothing compared one with its other spellings.
- **Fix:** A shard keeps the lengths in which each source has written all-digit ids, with and without zeros. A new id is looked for in the other lengths, and with the same figures its account says `booked_twice`. Both stay booked, as FIX makes them two ids. A check in the loader would have missed a file that comes before the venue's resend.
- **Test:** `BookerTest.anExecIdThatHasLostItsLeadingZerosFlagsItsAccount`.
- **Cost:** A pass over each new ExecID's first bytes. A source's lengths are known from its first ids after the upgrade.
- **The first fix** wanted equal figures, one date and both trades standing. A second tester (a model) doubled a busted, a corrected and an evening's trade past it. Now any twin that would have been a repeat flags the account. `soDoesOneWhoseTwinIsBusted` shows it.
