# An old file brought back its rates

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** Yesterday's `instruments` file was loaded after a rate had been doubled. The requirement halved, with no flag.
- **Cause:** Terms carry no date.
- **Fix:** The shard remembers each term that has been replaced, with the opening price of that time. A whole row that would bring one back is refused. So is an account's row with its opening cash and a
  replaced method or multiplier. A row with no `kind`, or no `cash`, can still go back.
- **First try:** It knew a row by all its rates together, and let two whole rows with one price go back and forth. An old file then passed once any other rate had changed, and could bring back a class or a method.
- **Wrong guess:** I took any account's row with cash for a file's. The random journals send other cash each time with a new method, and mean it. I also counted the feed, which refused the correction of a mistyped one.
- **Since:** The refusal also met [true returns](true-return-refused-as-old.md), and is now a flag. The tests are in `OldTermsTest`.
- **Left:** An old row that only changes terms is, byte for byte, the row by which a desk goes back when a rise in margin ends. Only a date on every row could tell. `anOldChangeIsNoticedToo` is expected to fail.
- **Cost:** Loading the master file again no longer undoes a change that was made by hand.
- **Since version 6:** What was left is fixed, as [the input states the fact](../stated-at.md).
