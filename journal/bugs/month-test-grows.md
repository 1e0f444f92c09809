# `MonthIT` failed now and then

- **Found by** the project's own records, and then every run of the full suite.
- **How it showed.** A node's heap grew by 4.5 to 6 MB in the test's month, against a limit of 4 MiB.
- **Cause.** No leak, but three bounded buffers that were still filling. Heap dumps and a trace showed that the 32 MiB of log kept behind a snapshot had only just filled when the month began, which added up to 3 MB. Each worker's `FillLog` grew with its longest burst. The names of forgotten contracts, which are new and capped at 65,536, add 1.1 MB.
- **Fix.** The log kept behind a snapshot is at most one part in 64 of the heap, and a `FillLog` takes its full size at its first burst. The test is unchanged.
- **Test.** `MonthIT`.
- **What failed.** I first blamed the distance between checkpoints, which grew with the leader's lag. It now follows what is proposed, but that changed nothing here.
- **Cost.** With under 2 GiB of heap, a peer that is a little behind needs a snapshot sooner. Each busy worker holds 1 MiB from its first burst.

## It failed once more, by 19 KB

That run was not seen again. In nine nodes' months the heap grew by 2.1 to 3.3 MiB, and heap dumps showed no leak:

| What | Growth | Its bound |
|---|---|---|
| The names of forgotten contracts | 1.0 MiB, always | 65,536 names |
| The stream's history | About 0.5 MiB | Its length |
| `Shelves.spare` | 0.2 to 1.3 MiB, by whether a worker had yet packed a shelf in place | One and a half shelves for each worker |
| The shelves, pages of instruments, and the cache of identities' pages | The rest | The instruments that are kept, and the cache's size |

- **Fix.** Only a shelf of 512 KiB or more keeps a spare. A smaller one is copied to a new array, which dies young. Twelve nodes then grew by 2.3 to 3.1 MiB, and the dumps showed no spare growing. The test is unchanged.
- **What failed.** With the bound at 128 KiB the test's shelves still kept spares, and one node grew by 3.8 MiB.
- **Left.** The mean hardly moved, and so few runs can't show that the failure is gone. The cost in speed was not measured.
