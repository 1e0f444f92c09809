# The flags of queries

Every reply carries the age and the doubts of all that it used.

| What a reply used | Where its flags come from |
|---|---|
| The node's state | `QueryCall.Context.envelope`, also for an answer from a parent shard |
| A replay | `QueryCall.pastAnswer`, or `Seen.staleReasons` for a result that holds no answer |
| Accounts' holdings | A valuation at the same tag, in `Inventory.Packed.reasons` and `HolderList.of` |

`JsonViews.enveloped` adds the envelope's reasons to every reply. It used to skip a reply that was stale already, and so hid `out_of_touch` and `recovered` behind `past`.
`QueryFlagsTest` compares eleven questions with a read, and what-ifs with their real fills.

## Options that were weighed

- **Reasons as a required field of every result.** A node of version 6 refuses a reply with an unknown field, so a new one must be optional until its shard runs version 7.
  The client therefore adds `past` to `why` and `activity`, which works during an upgrade too.
- **A second query for an export's flags.** It would have another tag than the rows.
- **Only the doubts about bookings in an export of positions.** A suspect mark may be a split that was not loaded, so no cause is left out.
