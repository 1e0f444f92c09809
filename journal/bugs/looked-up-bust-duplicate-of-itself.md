# A bust of an old fill was answered as a duplicate of itself

- **Found by** the script of a cold start that loses originals, on a busy machine.
- **Showed as:** a bust that was sent once was booked, and its caller was told `duplicate`.
- **Cause:** a bust whose fill has left memory is saved by a second body, once the fill index has answered. If that is slow, the client sends its batch again. The ledger remembered what a
  batch's first copy saved, but not what that second body did.
- **Fix:** the second body is journaled under an id that follows from the batch's, and what it saves counts as saved by the batch. No state changes, only the receipt.
- **Test:** the simulator's `FillIndexTest.aBustThatIsLookedUpIsNoDuplicateOfItself`.
- **Not shown:** the script passed three times of three before the fix, at a load of about 40 on 32 cores, so this cause is from reading the code. A call that fails with 503 and is sent again
  by its caller is a new batch, and is rightly a `duplicate` if the first was saved.
- **Cost:** up to 9 bytes of journal for each such body.
