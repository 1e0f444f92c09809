# Money is identified by its fields

## The problem

Version 5 told a dividend from other money by its amount: cash between half and twice a dividend was doubted, and a statement was searched for
the subset of unpaid dividends that made it agree. Each refinement left a case open and added a false flag. Four tests that were expected to fail showed what was left:

- a payment inside a larger movement counted twice;
- an unsent deposit of a dividend's amount passed for its payment;
- an option could be settled 2% of its underlying off;
- a small special dividend with no type flagged no option.

No rule on amounts can be right, because the two cases of each pair give the same figures. So version 6 asks for the fact.

## What was chosen

| Fact | Where it is asked for | Rejected |
|---|---|---|
| A movement's purpose | The movement is booked, and flags only an account that is owed a dividend in its currency | Refusing it would drop live money. Flagging only from the pay date on would miss a broker that credits early |
| A dividend's pay date | By `reconcile`, which holds back the accounts concerned | Refusing the dividend would break firms that never reconcile. Stored dividends need the late route anyway |
| A dividend's type | `load` refuses the file if the stock has options. Other interfaces flag the options | A shard's refusal would leave every holder unpaid over a question about options |
| An option's fixing | Unless the underlying's mark gives exactly the price. An index's mark never counts, as its fixing is not a tick | Always asking would break every file of lapses at 0 |
| A time of expiry | A contract outside USD without one is flagged on its last day | Refusing the instrument would ask years before it matters |

**The shard takes unpaid dividends out of the balance that it reports.** The alternative was a new field in the reply, which a client of version 5 can't decode.
That client now agrees with a statement without guessing, and the new one has no dividend logic except to hold back. `export --cash` changes with it, or an export would no longer reconcile.

**Accruals are no longer ended by statements.** An account keeps one amount for each ex time, and a regular and a special dividend may share that time with different pay dates.
If the amount always covers all of them, the unpaid part is a simple proportion.

**The purpose `dividend` flags as well as being refused**, when it reaches a shard. Its documented meaning was "all or part", so the rest may be real money.

## Wrong guesses

- The first design ignored dismissed trades altogether. A purchase before an ex time and a sale after it, both late, leave no break in the holding and are owed the dividend. That one pattern still flags.
- Accruals were dropped after 90 days, but Japanese and Korean dividends are paid later than that. The horizon now grows with the longest wait that any dividend has stated.
- A price of 0 was exempt from the check of settlements. For an index option that is the same 2% error, so it needs the fixing too when it is near the money.

## Second reading

A second reader, a model, checked the change and its tests.

- **One match by amount was left.** `StatedCharges` took a statement's only cash break for a late commission of exactly that amount. If the break was other money, the commission was missing with no flag.
  From version 6 any cash break since the trade flags `charge_after_statement`, as every other amount already did. Three cases of `LateChargesAndBustsTest` now expect the flag, and one keeps version 5's rule.
- **Wide seed -11536 of `AnyOrderTest` cannot be fixed.** 25 shares are bought before an ex time and sold after it, neither trade is sent, and the statement shows a cash break of 3.00 before the pay date.
  An unsent fee of 3.00 gives the same inputs. `RareWeeksTest` now scripts that week as its expected failure, in place of a seed that any change to the generator could move, and shows that it ends right when the trades are sent.
- **No changed test was loosened.** Those that now run under version 5 pin the matching by amount, and `MoneyByFieldsTest` covers the rule that replaces it. The model of a week now loses more cash than it did.
