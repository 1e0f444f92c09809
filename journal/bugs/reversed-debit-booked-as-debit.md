# A reversed debit was booked as a debit

- **Found by** a tester of the back office (a model).
- **How it showed.** A returned wire was taken out a second time.
- **Cause.** The size of whatever stood under Debit was taken.
- **Fix.** A minus under Debit is refused until `--debit-sign` says what an ordinary debit looks like, unless the row also has its net or says DR or CR. Asking only for one sign throughout would have passed a file whose only debit is a reversal. That weaker rule is kept for Short, where a minus is usual.
- **Test.** `UnclearFilesTest.noRowIsDroppedAndNoSignOrUnitGuessed`
- **Cost.** A bank that writes every debit with a minus needs `--debit-sign minus`.
