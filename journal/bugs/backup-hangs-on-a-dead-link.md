# A link to nothing kept a backup busy for ever

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** `backup` never ended.
- **Cause:** it listed the folder again for as long as a listed file was gone.
- **Fix:** a file that is listed again and is still not there is an error, by name.
- **Test:** `BackupTest.aLinkToNothingIsNamed`.
- **Cost:** none.
