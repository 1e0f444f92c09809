# A stray quotation mark swallowed rows

- **Found by** a tester of the back office (a model).
- **How it showed.** Ditto marks in a `broker` column made 5 fills load as 3.
- **Cause.** A quoted cell may run over lines, and nothing looked into a harmless column.
- **Fix.** A cell over several lines that holds a row's worth of separators refuses the file, in any column. Refusing every line break would have refused honest notes and addresses.
- **Test.** `UnclearFilesTest.noRowIsDroppedAndNoSignOrUnitGuessed`
- **Cost.** A long note with line breaks and many commas must be flattened.
