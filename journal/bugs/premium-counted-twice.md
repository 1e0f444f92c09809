# An opening counts the premium of a futures-style option twice

This is open.

- **Found by:** a reader of the project's own records (a model).
- **How it shows:** A statement's cash of 50,000 is the whole equity, and the answer is 70,000 with no flag.
- **Cause:** Such an option's value is settled in cash each day. No term says which options are so. Fills are right either way.
- **Tried:** I flagged each account that opens with an option on a future, until that was dismissed. The script passed. But the benchmark's book has such options, which pay their premium, and all eight
  cases of `BenchTest` failed on the new flag. So I took it out.
- **Why no flag can do:** That book's rows are the same as those of a book of futures-style options, with another right answer. Only a new term and a rule for it can tell them apart.
- **Test:** `UnclearTermsTest.anOpeningInAnOptionOnAFutureIsDoubted` is expected to fail, and `faults/prices/premium_counted_twice.py` shows it.
