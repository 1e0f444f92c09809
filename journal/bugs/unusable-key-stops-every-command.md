# One unusable key stopped every command

- **Found by:** A tester of the security fixes (a model).
- **How it showed:** With one node's key empty in the operator's folder, even `status` failed. A key from another renewal than its certificate made that node unreachable.
- **Cause:** To [prove its host](proxy-counts-as-own-host.md), a client with the admin token loaded every key in its folder, and required each to be good.
- **Fix:** It warns of a key that is damaged, expired or not its certificate's, and connects without it.
- **Test:** `ConnectionTest.anAdministratorConnectsWithoutAKeyThatIsUnusable`.
- **Cost:** One signature and its check for each key, as the client opens.
