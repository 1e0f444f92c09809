# An answer's ten reasons can leave out its largest doubt

- **Found by:** a reader of the project's own records (a model).
- **How it shows:** An account holds eleven instruments with suspect marks. The one with nearly all that is at stake is not named. The flag and the figure are right, and `doubts` lists that one first.
- **Cause:** Reasons are in the order of their instruments, which lets the engine stop at ten and ignore later doubts.
- **Open.** A fix is possible. `get`, and `stakes` in an account's detail, rank all its suspect marks.
- **Tried:** Ranking a full answer's marks by quantity times mark, at each valuation, in a prototype with no options or currencies. One book had 20,000 accounts of 75 positions among 8,000 stocks, of which 2,000 were suspect, and one of 300,000.

  | Processor time for one valuation, on a busy machine | First ten | Largest ten |
  |---|---|---|
  | 75 positions | 0.5 to 0.8 µs | 8 to 10 µs |
  | 300,000 positions | Under 0.5 µs | 90 to 120 µs |

  At that rate a crash's 40,000 shortfalls take a third of a second of processor time for each list, while answers turn stale at 250 ms. It was not kept: the order of the reasons is not worth that risk to a list in a crash.
- **Weighed by reading:**
  - Ranking by a size that is fixed when the doubt is raised, and keeping the result until a fill changes it. Valuations would stay cheap, so this is the one to try next. The size must go into the snapshot and the reference rules, and it can differ from the stake that `doubts` gives.
    A size that is fixed for each instrument would not help, since the accounts differ by their quantities. The engine tells the doubts only when a position changes sides, so ranking by quantity needs new work for each fill.
  - Ranking only in a read of one account. Reads, lists and `recompute` would then differ at one tag.
- **Test:** `faults/clients/reasons_leave_out_largest_doubt`.
