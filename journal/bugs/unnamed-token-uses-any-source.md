# A token that named no source could use any

- **Found by** a reader of the project's own records (a model).
- **Showed as:** a `fills` token that was issued with the defaults moved cash under another venue's source, and so took its number.
- **Cause:** a scope was optional, so that programs which issue tokens would go on working.
- **Fix:** a new `fills` token must name its sources, and a `prices` token its feeds. `'*'` says all. An empty list now allows nothing, which removes the special cases for it. Stored tokens keep working.
- **Test:** `ScopeTest.aNewTokenMustNameWhatItMayWrite`.
- **Considered:** letting an unnamed token claim each source that it is the first to use. Old programs would mostly go on working. But it could take tomorrow's source of another venue, a first
  fill would wait for a firm-wide input, and a token that replaces another would fail in use and not at its issue.
- **Cost:** a program that issues such tokens must name their scope.
