# An alias ended a schedule's row

- **Found by:** A tester of the margin engine (a model).
- **How it showed:** A class's row stayed behind when its name became an index's alias, and of two joined names' rows the second ended. The requirement fell from 60,000 to 25,000.
- **Cause:** Rows moved only from a defined instrument, and rival rows were not compared.
- **Fix:** Rows move from an undefined name too. A join that would end a row is refused. Moving rows whenever a name is pointed elsewhere would give a reused ticker's row to the new company. See [the design](../names-and-joins.md).
- **Test:** `JoinsTest.theRowOfAClassFollowsAnAlias`, `aJoinThatWouldEndARowIsRefused`.
- **Cost:** The schedule must be mended before such a join.
