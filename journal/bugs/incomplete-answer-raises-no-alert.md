# An incomplete answer raised no alert

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** an account that was short of an option marked at zero was incomplete, as `no_model_price`, and `ShortfallDoubtsOpen` stayed quiet. So it did for six other causes.
- **Cause:** the alert counted doubts, and not the accounts that they flag. It had to leave out the kinds that are routine with no holder, and it never saw those that are kept with an account's holdings.
- **Fix:** each sweep already notes which accounts are incomplete. Their number is the gauge `accounts_in_doubt`, and the alert fires on it too, so no cause can be left out.
- **Wrong guess:** the first try counted as each sweep began. A quiet shard has no further sweep, so the script still failed.
- **Test:** `OptionCeilingsTest.aRoutineDoubtIsCountedWhileItFlagsAnAccount`, which also asserts that the old count stays at 0, and a case in `.ci/alert-tests.yml`.
- **Cost:** a count of one bit set in each sweep. The alert now also fires between an option's lapse and its exercise, while the holders' answers are incomplete.
