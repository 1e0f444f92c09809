# One venue's token could close another's source

- **Found by** the project's own manual, and shown by a tester of the guards (a model).
- **Showed as:** the other venue's fills were refused for good.
- **Cause:** roles had no scope.
- **Fix:** a token may name its sources, and the HTTP, client and FIX ports then refuse any other. A new token that names none can close none. Stored tokens keep working.
- **Test:** `ScopeTest`.
- **Tried and dropped:** requiring names at every issue, which would break each program that issues tokens as the manual said.
- **Cost:** a program that closes sources needs a token that names them. A token that names none can still use and amend any source's numbers.
