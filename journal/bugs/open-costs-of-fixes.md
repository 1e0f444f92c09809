# Open faults that came with fixes

Testers of the fixes (models) found these. Each fix stays, as the fault that it ended was a wrong figure with no flag. Each script is in `faults/`, and is expected to fail.

| Script | Shows as | Cause |
|---|---|---|
| `options/short_row_refuses_order_ids` | A sound file with numeric order ids and one short row is refused | [The check for bare commas](unquoted-separator-shifts-cells.md) takes `100,150.25` for one number |
| `clients/file_again_raises_withdrawn_claim` | A file with a column of kinds, loaded again, flags accounts whose mistyped row was busted or corrected | [A waiting row's claim](waiting-row-loses-its-value.md) comes ahead of its row, so the shard does not know that the row is a repeat |
