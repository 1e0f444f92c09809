# `MonthIT` failed now and then

- **Found by** the project's own records, and then every run of the full suite.
- **How it showed.** A node's heap grew by 4.5 to 6 MB in the test's month, against a limit of 4 MiB.
- **Cause.** No leak, but three bounded buffers that were still filling. Heap dumps and a trace showed that the 32 MiB of log kept behind a snapshot had only just filled when the month began, which added up to 3 MB. Each worker's `FillLog` grew with its longest burst. The names of forgotten contracts, which are new and capped at 65,536, add 1.1 MB.
- **Fix.** The log kept behind a snapshot is at most one part in 64 of the heap, and a `FillLog` takes its full size at its first burst. The test is unchanged.
- **Test.** `MonthIT`.
- **What failed.** I first blamed the distance between checkpoints, which grew with the leader's lag. It now follows what is proposed, but that changed nothing here.
- **Cost.** With under 2 GiB of heap, a peer that is a little behind needs a snapshot sooner. Each busy worker holds 1 MiB from its first burst.
