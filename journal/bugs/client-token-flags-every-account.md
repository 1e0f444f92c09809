# One client's token flagged every account

- **Found by:** a tester of the clients (a model).
- **How it showed:** A token for `ALDER-*` sent a `SourceGap` for its own source, and all other clients' accounts became incomplete, with its text as their reason.
- **Cause:** `Holder` checked the names in an input, and not whom it affects. A gap names no account.
- **Fix:** `InputReach` says whom each kind of input can affect: one account, a whole source, a price's users or the firm. `Holder` compares that with the scope. See [api-tokens.md](../api-tokens.md).
- **Test:** `ClientsApartTest.aClientCannotFlagTheOthers`, and `HolderTest`.
- **Cost:** Such a token loses three kinds of input.
