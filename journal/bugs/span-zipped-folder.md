# A SPAN file that was zipped with its folder was called damaged

- **Found by:** A tester of outside formats (a model).
- **How it showed:** A sound file was refused as not XML.
- **Cause:** The archive's first entry was parsed, whatever it was.
- **Fix:** Folders and hidden files are passed over, and a gzipped file is named as such.
- **Test:** `SpanFileTest.aFileMayBeZippedWithItsFolder`.
- **Cost:** None.
