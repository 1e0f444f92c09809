# A replay outran the fill index, which dropped originals

- **Found by** a tester of the core (a model).
- **Showed as:** after a power loss and a slow start, all three nodes lacked the newest 696,320 originals, so a repeat could not be compared and a bust was refused.
- **Cause:** `FillIndex.add` dropped every block past 1,024 that waited.
- **Fix:** it keeps every block, and the ledger is given no more entries while 512 wait, as for segments of reports.
- **Test:** `FillIndexTest`.
- **Cost:** a node whose index disk hangs stops applying after two million fills.
