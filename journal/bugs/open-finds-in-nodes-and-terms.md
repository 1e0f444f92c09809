# Testers' finds in nodes and terms that are open

Testers of the operator's tools, the clients and the loaders (models) found these. Each has a script in `faults/` that is expected to fail.

| Script | Cause |
|---|---|
| `number_from_long_call_saved_twice` | Long calls have a client of their own, which does not share its acknowledged numbers with the others. It came with the fix for long calls |
| `long_fills_wait_behind_admin_load` | Both roles share that client. It came with the same fix |
| `chain_named_by_numbers_refused` | Options with no word in their names are taken for two series. It came with the check for index roots |
| `daily_volume_flags_old_terms`, `old_margin_returns_after_a_fall` | The rule for old rows excuses too little of what follows the price, and too much. Both came with `old_terms` |
| `old_confirmation_ends_new_premium_doubt` | Only shard 1 refuses a repeated confirmation, and the doubt may be at another |

The same tester found that the manual's list of a node's files lacked `NAME.high-water`, so a cluster that was moved by it waited for a recovery. The list now has it.
