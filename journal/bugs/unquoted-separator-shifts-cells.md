# A number with a comma and no quotes moved a row's cells

- **Found by:** A tester of the CSV loaders (a model).
- **How it showed:** `A,ELM,-1,500,` under `account,instrument,quantity,book` was -1 share in book 500, with exit 0.
- **Cause:** A row that was wider than its header was refused only if the extra cell had text.
- **Fix:** A wider row in which two cells could be one number must be as wide as the file's other rows. If they could be thousands, some other row must show that rows end with a comma. Refusing every wider row would have refused the many files that do.
- **Test:** `UnclearFilesTest.aCommaInANumberMovesNoCells`.
- **Cost:** A file whose rows all end with a comma that its header lacks, and all have cells such as `100,150.25`, is refused.
- **A row that also leaves out its empty last cell,** such as `A,ELM,1,500`, is refused if another row is shorter, it ends in a number under `book` or an unused column, and no clear row has one there. The same test has it.
  The cost is a file with short rows in which every numbered book stands in a row with two cells like thousands.
- **With no shorter row,** see [unquoted-separator-at-full-width.md](unquoted-separator-at-full-width.md).
- **The first fix** took `ESH7,100` for a number, and counted only rows with two numbers side by side as signs of a closing comma. A second tester (a model) found that it refused ordinary files.
  The second missed `US$1,500`, so a currency's mark is now taken off as it is in any number.
