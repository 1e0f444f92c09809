# A node did not stop on SIGTERM while a read hung

- **Found by:** A tester of [recorded histories](../record-of-version-7.md) (a model), in note 4.
- **How it showed:** The process was still there after six minutes.
- **Cause:** A stop waited for every stage's task, and for a rebuild that was waiting for them.
- **Fix:** `Stopping` bounds the whole stop of a node or a witness at 20 s, after which the process ends as in a crash. A limit for each thread was rejected: a rebuild shares that code, and must not open the folder again while an old task can still write.
- **Test:** `HungReadStopTest`, with a pipe in place of a file.
- **Cost:** None. A kernel may still keep a process whose read can't be interrupted.
