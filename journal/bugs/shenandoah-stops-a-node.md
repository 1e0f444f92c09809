# A node under Shenandoah stopped with an InternalError

- **Found by** the project's own records.
- **Showed as:** the heap's gauge threw, some time after the start.
- **Cause:** that collector can report more in use than it has.
- **Fix:** a node refuses it at the start, and names the collectors that work.
- **Test:** `JvmHeapTest`.
- **Cost:** that collector.
