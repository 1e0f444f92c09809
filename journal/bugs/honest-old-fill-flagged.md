# An old fill was flagged because the price had since doubled

- **Found by** a tester of options and corporate actions (a model), on a real cluster.
- **Showed** as `suspect_fill` on a sound account.
- **Cause.** It was judged only by the present mark.
- **Fix.** One that is over a minute old may suit the mark of its own time instead.
- **Test.** `ActionOrderTest.aLateFillIsJudgedByTheMarkOfItsOwnTimeToo`
- **Wrong guess.** At any age, a fill passed by a mark that had been a misprint seconds before. `RandomJournalTest` showed that.
