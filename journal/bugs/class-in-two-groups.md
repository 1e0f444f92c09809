# Members of a class that named different groups flagged nobody

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** One fund that named another group moved its whole class there, if that name came first. Requirements changed with no flag.
- **Cause:** The first group by name stands, so that the order of definitions does not matter.
- **Fix:** The figure is the same, and the members' holders are flagged `two_groups` until the members agree. Not so if the group that stands is that of the instrument for which the class is named, which has the best claim.
- **Test:** `UnclearTermsTest.aClassIsFlaggedWhileItsMembersNameTwoGroups`.
- **Wrong guess:** I first refused a member that joined with another group. The benchmark's day of new terms gives every stock a sector, also those in an index's class, and then had refusals.
  So would any file that regroups a book, since its rows apply one at a time.
- **Cost:** Regrouping flags a class's holders between its first row and its last.

The records also list a stated rate that `leverage` does not multiply. That is the manual's rule, and no bug.
