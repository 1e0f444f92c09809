# A broker's week in any order

`AnyOrderTest` delivers a seeded week to two real ledgers and the real `Reconciler`, and compares every account with a model written from the manual.
A model wrote both. [The manual](../docs/testing.md#inputs-in-any-order) has the command.

## The long runs

Each seed is one run in the manual's order and three shuffled ones. No shape of failure is excused. On 7 January 2027, `-Dorder.seeds=10000` passed in 2.5 minutes on five cores:

| Accounts of shuffled weeks | |
|---|---|
| Unflagged, and equal to the model | 90,166 |
| Flagged | 28,263 |
| Different, with an input of their own refused | 1,571 |
| Wrong, with no excuse | 0 |

Each new range of seeds was run after the fixes for the one before. Every seed that failed passes now, and `RareWeeksTest` keeps one for each shape. The last range still found three, so more remain to be found.

| Seeds | Failing runs when first run |
|---|---|
| 0 to 10,000 | 8 |
| 10,000 to 20,000 | 10 |
| 20,000 to 40,000 | 8 |
| 40,000 to 60,000 | 1 |
| 60,000 to 100,000 | 3 |
| 15,000 with more statements, amendments and payments, from a changed copy of the generator | 6 |

Two of the failures were the test's own. It asked that a deposit be unflagged and a payment flagged though [their rows were the same](what-cash-is-for.md), and it sent no terms for options after a merger at a whole ratio.

The test's first version failed in about one run in twenty. Its finds are in [bugs/](bugs).

## Wide weeks

After those fixes, seeds 100,000 to 141,000 found nothing, so the generator was widened. A negative seed gives a wide week, and the plain seeds keep theirs. A wide week has more statements, amendments and payments, and may have:

- a second vendor's copy of each split and dividend, a dividend that is taken back, and a split that is withdrawn;
- a special dividend, one at the instant of a split, and equal dividends of two stocks;
- a plain change of symbol, and changes that state their time;
- an opening in several calls, one of cash alone, and a row of it again with no cut-off;
- cash that states its purpose, and a delivered option that is also settled at its value;
- trades and cash whose reports never come, whatever dividends and amendments there are.

Its first 1,000 seeds had five failing runs that were the product's, and the next ranges about one in 3,000. The last, of 47,000, had two wrong figures and three false flags. Their causes are in [bugs/](bugs), and `RareWeeksTest` keeps a seed for each.

Seeds 300,000 to 312,000 and 400,000 to 412,000, plain and wide, had five more failing runs: four wrong figures and a false flag. Three are mended.
[Shares that were never seen](bugs/no-sign-in-the-back-office.md) and [a crossed merger with a late ratio](bugs/merger-crosses-new-symbol.md) are expected to fail. So fresh seeds still find one in about 10,000 weeks.

It was narrowed three times after a failure. A report is not lost if it is just a dividend's amount, or has the account, instrument and price of an amended trade: [neither gives a sign](bugs/no-sign-in-the-back-office.md), and each has a test that is expected to fail.
A false dividend is not like an earlier true one, which the manual refuses. An account that may owe cash gets its position of 0, as the manual asks.

## Choices

| Question | Tried or weighed | Chosen |
|---|---|---|
| What is shrunk | Rows can't be left out singly, as later prices, symbols and statements depend on them | Events that state no prices. Rows are written again from those that are left |
| Whether a refused action excuses its holders | That would have hidden about half of the first failures | It does not. Only an account's own input does, and a statement only if a report was lost |
| Refused prices | Nothing waits for an undefined symbol, so the mark was old | The test sends them again |
| The requirement of options | A second pairing algorithm | The model gives positions, cash and equity, and the requirement without options. With options it must equal that of the manual's order |
| An account of cash alone, which is flagged until its positions come | Passing over that one flag | It gets a position of 0, as the manual says |

Cash may differ by half a cent, and equity and the requirement by a cent, as statements round to the cent.

## What it does not see

The test stands in for the node, the client's routing and the courier, so it sees nothing of FIX, HTTP, files, consensus or staleness. Instruments are defined first. Every input has its time, but for a foreign opening balance, an expiry and a change of symbol.
The events keep clear of what the manual refuses or doubts in any order, such as two like splits in a week. A failure could shrink into a known shape, and so hide behind it.
