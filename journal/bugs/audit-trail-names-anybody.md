# The audit trail named whoever the sender chose

- **Found by** the project's own manual.
- **Showed as:** `operator` was only a word in the input.
- **Cause:** nothing recorded the token.
- **Fix:** a node adds an issued token's name to each `operator` that comes with it, `attest` included.
- **Test:** `ScopeTest.anOperatorsInputCarriesItsTokensName`.
- **Cost:** a long name loses its start.
