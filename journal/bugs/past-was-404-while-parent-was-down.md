# A moved account's past was 404 while its parent shard was down

- **Found by:** A tester of the desk's tools (a model).
- **How it showed:** The reply was the same as for an account that did not exist, so no client tried again.
- **Cause:** `Forks` turned every failure of the parent into "not found".
- **Fix:** The parent's cause is passed on, for statements too. A failure with no known cause is 503.
- **Test:** `ForkFilesIT.aMovedAccountsPastIsUnavailableWhileItsParentIsDown`.
- **Cost:** None.
