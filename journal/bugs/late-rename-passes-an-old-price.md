# An old price passed as fresh just after a late rename

- **Found by:** A tester of the replicated core (a model), first in a recorded history.
- **How it showed:** A feed had used a new symbol for 2 s when the rename was loaded. The next read gave the old symbol's last price with no flag, in 23 of 24 reads. The price was 2 to 3.7 s old, and the stated age was under 100 ms.
- **Cause:** A site holds only the latest tick of an undefined name. Once the name was given to an instrument, the age counted from that tick, and not from the first.
- **Fix:** A held tick keeps the time of the first that it stands for. Until the journal has it, its holders' ages count from that time, or from their mark if that is later. The same goes for an alias, and for an option's symbol after a split. A read can overtake the desk, so the whole feed's age counts from the first held tick until the desk has taken the name. No figure or journal entry changes.
- **Test:** `LateRenameTest`. Eight of its ten cases failed without the fix, and the other two require that a prompt rename stays quiet. The tester's script then gave 0 of 12.
- **Rejected by reading:** To pass on the first held tick too, since the journal may have a later mark under the old name, or get one from a dead copy. To make the instrument `never_priced`, since that would flag every prompt rename.
- **What is left:** A site whose copy never brought the ticks knows nothing of them until a peer's relay is journaled, as with any late tick.
- **Cost:** Eight bytes for each held tick, which are now in concurrent maps. A tick of a defined instrument does no more work.
