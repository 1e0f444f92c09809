# A spread's unmarked legs under other OrderIDs were booked beside its summary

- **Found by:** A tester of the FIX fixes (a model).
- **How it showed:** Both forms were booked, unflagged.
- **Cause:** Only marked legs were compared with other orders.
- **Fix:** The second form is rejected if it has the first's figures and time, within a second and 100 orders.
- **Test:** `BookerTest.unmarkedLegsOfOtherOrdersAtTheirSummarysTimeAreNotBookedTwice`.
- **Later:** [With other times too](unmarked-legs-doubled.md).
- **Cost:** A real outright fill with a leg's figures and time is rejected, and flags its account.
