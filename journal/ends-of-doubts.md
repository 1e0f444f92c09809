# When a doubt may end

Eleven bugs had one shape: something ended or silenced a doubt that it knew nothing of. Under version 7, an answer counts only for troubles that came before it and that it names.

| Answer | What it is compared with |
|---|---|
| A confirmation | The time of the latest trouble of each cause |
| A dismissal | The doubt's position, which moves with each new trouble, and afterwards the input's whole content and time |
| A booking | The identity, and a rejected report's size, price and contract |
| A repeat | Nothing, unless it is sure to be one |
| The end of an opening | Nothing. An unbooked row has a doubt of its own |

## Options

- **Dating a trouble by its action** would spare some confirmations. But an operator can't have seen a dividend that had not arrived, so it is dated by its arrival.
- **Refusing a confirmation that is too old** would tell its sender. Shards raise doubts at different moments and must agree on the outcome, so it is saved, and the flag stays.
- **A new field in `CutOff`** would have left older programs' statements unflagged. The shard raises the doubt for every statement, and `Reconciler` already sends a last adjustment for a half-loaded account.
- **Flagging every conflicting position** would flag a whole book when a later day's file is loaded by mistake. Only an opening that has not ended counts.
- **A fingerprint of a rejected report's text** would never match the report once it is mended, so its fields are kept, and compared where both sides state them. Prices are compared by their digits, since a session may scale them.
- **One step that flags every refusal** was not built. A row that is invalid, such as a trade in an index, is still only refused to its sender.

Two inputs with one number, the same figures and no time still can't be told apart, so a dismissal of one silences the other.
