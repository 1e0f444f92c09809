# After a recovery nothing said that inputs were lost, and revoked tokens worked again

- **Found by** the project's own runbook.
- **Showed as:** unflagged answers that lacked saved fills, and a token whose revocation was lost.
- **Cause:** `attest` left no trace in the journal.
- **Fix:** a node whose damaged disk is attested keeps a marker file until the journal has a `Restoration`. That ends all issued tokens, and marks every answer `recovered` until `dismiss --gap recovery`.
- **Test:** `DisasterIT`.
- **Tried and dropped:** an `incomplete` doubt on each account. That can't mark an account which was lost whole, nor a list that lacks it. A stale reason covers both, as it does for a node that is out of touch.
- **Cost:** tokens must be issued again after a recovery. The entry follows the election by a round trip, so an answer in that moment has no mark. Tags do not name the recovery.
