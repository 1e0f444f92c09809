# An answer's ten reasons can leave out its largest doubt

- **Found by:** a reader of the project's own records (a model).
- **How it shows:** An account holds eleven instruments with suspect marks. The one with nearly all that is at stake is not named. The flag and the figure are right, and `doubts` lists that one first.
- **Cause:** Reasons are in the order of their instruments, which lets the engine stop at ten and ignore later doubts.
- **Open.** A fix is possible, and none was built. These were weighed by reading:
  - Ranking by size. That changes with every mark, so each valuation of a full answer would go over all its positions. In a crash most accounts have one, which is the sweep that the limit was made to avoid.
  - Ranking only in a read of one account. Reads, lists and `recompute` would then differ at one tag.
- **Test:** `faults/clients/reasons_leave_out_largest_doubt`.
