# An unquoted 1,500 was misread in a row of full width

- **Found by:** A tester of the CSV loaders (a model).
- **How it showed:** `A,ELM,1,500` under `account,instrument,quantity,book` loaded as 1 share in book 500.
- **Cause:** `Widths` doubted two such cells only where rows differed in width.
- **Fix:** A row of full width is read the other way too, and is refused if both readings are valid. It passes if other rows have numbers in the second cell's column and no row's last cell is empty, if a last column of values checks it, or with `--ragged-rows`.
- **Test:** `UnclearFilesTest.norWhereNoOtherRowIsShort` and `aCommaInANumberMovesNoCells`.
- **Cost:** A file in which every row has cells such as `50,100` needs `--ragged-rows`. Each pair of cells gets a test of a few characters, and a doubtful row is parsed twice.
- **Left:** Refusing every such pair would refuse most files of fills, for `100,150.25,1.00`. So a lone slip among rows that all have numbers there still passes, as does a row that ends with an empty cell. `UnclearFilesTest.norAmongNumberedBooks` is expected to fail.
