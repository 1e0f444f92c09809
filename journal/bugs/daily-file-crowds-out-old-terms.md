# One day's file crowded out every replaced rate

- **Found by:** a tester of the day's fixes (a model).
- **How it showed:** A rate was raised, and a file of 22,000 stocks came whose `liquid_quantity` followed the close. An old row then brought the rate back with no flag: a requirement of 25,000 for 50,500.
- **Cause:** [An earlier fix](old-margin-returns-after-a-fall.md) began to note terms that follow their price, with three keys each, in the one table of 65,536 keys. Volumes that did not follow had always filled it so.
- **Fix:** A term that follows its price takes no key there. A margin or liquid quantity is noted once with each price that it stood with, in a table of its own. Other changes of `liquid_quantity` have their own table too.
- **Test:** `OldTermsTest.aLargeDailyFileCrowdsOutNoReplacedTerm`.
- **Dropped:** Knowing a size by its new table alone. A split converts `liquid_quantity`, so an old row may no longer match the note.
- **Cost:** Two more tables of up to 65,536 keys, in memory and in snapshots of version 5. With 60,000 instruments, past prices and sizes still reach back about a day: `aLargeDailyFileCrowdsOutNoPastSize` is expected to fail.
  The value that a size has at its first move out of proportion counts as having stood with every earlier price, so a return to it can be flagged.
- **Since version 6:** What was left is fixed, as [the input states the fact](../stated-at.md).
