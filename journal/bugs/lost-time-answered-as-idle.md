# Time that a recovery lost was answered as if the shard had been idle

- **Found by:** A tester of the desk's tools (a model).
- **How it showed:** For a time when an account was 20,000 short, `get --at` gave the backup's excess of 30,000.
- **Cause:** The search for a time took the jump over the lost stretch for idleness.
- **Fix:** A time between the last position that a recovery kept and the next one is refused, with 404.
- **Test:** `RecoveryMarkTest`.
- **Cost:** That time is refused even if the shard really was idle, as nothing says so.
