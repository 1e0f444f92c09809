# An old disk that lacked a file of a dropped date never caught up

- **Found by** a tester of the core and the record (a model).
- **How it showed.** The node said for ever that it waited for entries.
- **Cause.** That of [the outlived fetch](fetch-outlived-by-date.md).
- **Fix.** The same.
- **Test.** `StepAsideTest.aNodeThatWaitsForAFileWhichItsPeersHaveDroppedTakesALaterSnapshot`.
- **Cost.** None.
