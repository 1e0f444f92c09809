# An action that came before its new symbol flagged nobody

- **Found by:** the wide weeks of `AnyOrderTest`, which a model wrote (seed -723).
- **How it showed:** A split under a stock's new symbol was refused as undefined, and then the change of symbol came. The account held 200 for 250, with no flag.
- **Cause:** A refused action flags its instrument's holders, and this one had no instrument.
- **Fix:** The deciding shard keeps such refusals, in `NamelessActions`, and raises them when the name comes to mean something. A newly defined instrument gets only those whose time is still to come.
- **Test:** `ActionOrderTest.anActionThatCameBeforeItsNameFlagsTheHoldersUntilItIsSentAgain`, and the two after it.
- **Weighed:** Booking it then would apply an input that was answered `refused`. Raising past actions at a definition would flag each stock that is first bought in the days after a dividend, if the vendor's file lists the whole market.
- **Judged no bug:** A tester of this change (a model) sent the split by `load`, which checks a file's names first. It exits with 1, names the row and sends nothing, as for any bad file, so the cluster can't flag what it never heard. The manual now says so.
- **Cost:** Up to 4 rows for each of 16,384 names.
