# A what-if made an overlapping read stale

- **Found by:** A tester of the clients (a model).
- **How it showed:** While other threads proposed a stock whose feed was down, 118 of 1,746 Python reads were stale for that feed.
- **Cause:** A forecast's actual answer carries its proposal's staleness, and stood in for a read that it had overtaken.
- **Fix:** A Python read asks again if a stale answer would replace its fresh one. Leaving such forecasts unnoted would let tags go back.
- **Test:** `test_a_read_does_not_take_on_the_staleness_of_another_call`.
- **Cost:** Another request for such a read.
- **Left:** Python's lists (`test_nor_does_a_list`) and, by reading, the Java client still give the stale answer.
