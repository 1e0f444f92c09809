# A file with one key in two instruments is loaded in part (open)

- **Found by:** a tester of the back office's files (a model).
- **How it shows:** Two `executions` rows with the same first five columns and different instruments do not refuse their file. The first is booked, and the second is a flagged `conflict`.
- **Cause:** `RowKey.text` has the instrument, as a spread's legs may share an ExecID. The file's check can't tell whether the shard knows them as legs.
- **Not tried:** Taking the instrument out again would refuse the sound files of such legs.
- **Test:** `faults/options/one_key_in_two_instruments_loads.py`.
