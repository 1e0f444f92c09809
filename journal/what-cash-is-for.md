# Telling a deposit from a dividend's payment

An account has a dividend from its ex time. If the bank's payment is loaded as cash too, it counts twice. A deposit of the same amount is the very same row, and must not be flagged.
So no rule on amounts can be right for both, and the row needs one more field.

| Option | Result |
|---|---|
| The exact amount, or that less a whole rate of tax | It missed a fee and an amended trade, and flagged 4 true deposits in 10,000 weeks of the order test |
| Let the next statement decide | It can't. In both cases it lacks just the dividend |
| Flag all cash with no purpose while any dividend is unpaid | Not built. An account with many stocks always has one unpaid, so every wire of a sender that follows the last release's manual would be flagged |
| Refuse cash with no purpose | Not built. It breaks every such sender |
| **A `purpose`. Without one, flag cash of which a dividend would be the greater part** | Chosen. What would be left over must be smaller than both the cash and the dividend, which is from half to twice the dividend |

The column is not called `type`, as banks' files have one of that name, with words that change a row's sign or cancel it.

The order test's deposits state their purpose in the manual's order, if a dividend has gone before. In every other delivery they are as they were, with none.
