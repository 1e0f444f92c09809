# An account that was cleared of a gap missed the next outage

- **Found by:** A tester of the FIX connector (a model).
- **How it showed:** After `dismiss ACCOUNT --all`, the session failed again. The account held 100 shares for 1,000, with no flag.
- **Cause:** A dismissal took the account out of the gap for good, and a later loss was folded into the open gap.
- **Fix:** `Gaps.noteOpened` files the gap anew, at a new position and with its cleared accounts. The same gap from another source widens it to every source. See [ends of doubts](../ends-of-doubts.md).
- **Test:** `EndsOfDoubtsTest.anAnswerToOneTroubleNeverEndsTheNext`.
- **Cost:** A resent notice of a gap flags its cleared accounts again.
