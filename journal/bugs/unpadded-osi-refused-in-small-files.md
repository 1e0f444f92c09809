# A small file with an unpadded OSI symbol was refused

- **Found by:** A tester of the back office (a model).
- **How it showed:** It said that the padded symbol was not defined, which was false.
- **Cause:** For a small file, `load` fetched only the names in its cells.
- **Fix:** It fetches the catalogue if any is an OSI symbol. See [the design](../names-and-joins.md).
- **Test:** `NamesInFilesIT`.
- **Cost:** Such a file waits for the whole catalogue.
