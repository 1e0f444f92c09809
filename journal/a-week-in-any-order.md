# A broker's week in any order

`AnyOrderTest` delivers a seeded week to two real ledgers and the real `Reconciler`, and compares every account with a model written from the manual.
A model wrote both. [The manual](../docs/testing.md#inputs-in-any-order) has the command.

## The run of 10,000 seeds

It ran on 7 January 2027 with `-Dorder.seeds=10000`, in 3 min 19 s (12 CPU minutes) on a busy machine of 32 cores. Each seed is one run in the manual's order and three shuffled ones.

| Accounts of shuffled weeks | |
|---|---|
| Unflagged, and equal to the model | 91,324 |
| Flagged | 27,025 |
| Different, with an input of their own refused | 1,598 |
| **Wrong, with no excuse** | **5** |

Four more seeds raised a flag in the manual's order. So **the property does not hold for all 10,000**. The test passed only because those nine runs shrink to five shapes, which were then in `KnownFailure`:

| Runs | What fails | Why it is open |
|---|---|---|
| 4 | A deposit that happens to be a dividend's amount, gross or net of tax, is flagged `dividend_twice` | Cash has nothing else that tells it from the payment |
| 2 | A dividend's payment, loaded as cash, counts twice if an amendment has changed the dividend | [Not tried](bugs/payment-of-an-amended-dividend.md) |
| 1 | Shares whose trade is never reported miss a dividend that the statement which books them still lacks | Nothing says when they were bought. A statement after the pay date books it |
| 1 | A split and then a dividend come after a statement that has the split, and the dividend is paid on the old shares | Found in the last run but one. Not tried |
| 1 | Opening positions that come after a merger miss a dividend that came after its ratio | Its example stopped failing with a later fix of late actions, so it is off the list. The 10,000 seeds were not run again |

The test's first version failed in about one run in twenty. Its finds are in [bugs/](bugs).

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
