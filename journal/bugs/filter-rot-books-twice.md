# A filter that changed on disk booked repeats twice

- **Found by** a tester of the core (a model).
- **Showed as:** after a `lookup-*` file was zeroed under a running node, 5,888 of 6,000 resent executions were saved again there.
- **Cause:** a filter is mapped, and was checked only before its first use.
- **Fix:** that check now leaves a 31-bit seal for each cache line in the process's own memory, and every probe compares it. A mismatch deletes the file and starts the replica again, which makes it anew.
- **Test:** `FilterTest`.
- **Tried and dropped:** a private copy of each filter takes 3 GB a billion that the system can't page out, for seven dates. A seal inside the line changes the format, so an upgrade would index everything again.
- **Cost:** 0.2 GB outside the heap for each billion random ExecIDs, and a second cache miss for each probe of a large run.
