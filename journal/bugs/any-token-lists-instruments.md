# A token that may not read could list every instrument

- **Found by** a reader of the project's own records (a model).
- **Showed as:** through the Java client, a `fills` or `prices` token got all instruments with their terms.
- **Cause:** `load` checks a large file against the whole list, so that query needed no role.
- **Fix:** it needs `read`. Without that role, `load` asks for the instruments that its file names.
- **Test:** `ScopeTest.aTokenThatMayNotReadGetsTermsOnlyByName`.
- **Cost:** one more pass over a large file. One that describes contracts without naming them needs `read`.
