# A read of a name from an older release never ended

- **Found by:** A tester of the clients (a model).
- **How it showed:** After an upgrade, an account with a no-break space could not be read.
- **Cause:** The client checked the name as it numbered it, and threw after the call had been forgotten.
- **Fix:** An account that a shard has answered for is numbered unchecked, and a call whose response throws is failed.
- **Test:** `CallOrderTest.aNameThatAnEarlierReleaseSavedCanBeRead`.
- **Cost:** Nothing that was measured.
