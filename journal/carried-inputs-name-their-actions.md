# A carried input names the actions that it allows for

Terms, vectors and settlements bear no time. `ActionsAhead` converts them for a shard that is ahead of shard 1. A recovered shard can be behind, and
[converted them twice](bugs/recovered-shard-converts-twice.md). Only the last option below was built; the others were rejected on paper.

| Option | Outcome |
|---|---|
| Carry an old row as it was sent | A shard that was away never had the figures that the split replaced, and would take them for new. It also does nothing for today's file, loaded before the actions |
| Convert back to the shard's own shares | A split rounds and an adjustment states its terms outright, so neither can be inverted |
| Carry each family's terms after every split, and flag a difference | Thousands of rows for each split that a daily file repeats, and only a flag where the figure can be known |
| Book the lost actions from what is carried | Dividends and mergers between them would come out of order |
| Name the actions, and wait for them | Chosen. The order of loading no longer matters, and the shard learns that it lacks an action, which it flags |

The actions are a list beside the batch's inputs, and not a kind of input, so no client can send one.

Only a shard that has been through a recovery waits. In any other, a history can differ from shard 1's only where that is flagged already, and must not hold up its terms.

`confirm` ends the wait, since a split from before a merger can't be loaded any more. If the action comes after all, the holders are flagged `late_split`.
