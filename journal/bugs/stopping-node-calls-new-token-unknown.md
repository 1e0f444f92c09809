# A stopping node answered 401 to a token that had just been issued

- **Found by** the recorder of a tester of the core (a model), once.
- **Showed as:** two replies of 401, 0.6 s into a clean stop, where 503 sends a caller to another site.
- **Cause:** by the code, as it was not shown again: `issue` does not wait for a node that does not answer, and such a node counts itself current for another second.
- **Fix:** if a node did not confirm the token, `issue` waits out that second, as `revoke` already did.
- **Test:** `TokenTest.aSecretIsShownOnlyOnceANodeThatDidNotAnswerCanNoLongerCallItUnknown`. It checks the wait, and does not stage the race.
- **Cost:** an issue takes a second longer while a node is down.
