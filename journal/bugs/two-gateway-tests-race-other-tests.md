# Two gateway tests failed beside other tests' clusters

- **Found by:** The full build.
- **How it showed:** At a load average over 100, `ConsoleMarksTest.sixWindowsAtOneNodeCanRead` missed its 5 s in two builds of two. `LongCallTest.aFillPassesTheRestOfALongCallThatChangesTerms` failed in one, as its fill came after the long call's end.
- **Cause:** Not traced. Both race real time, and we infer that they lacked cores. The first passed alone and with its class, as it did on 2925636e.
- **Change:** Both are tagged `timed`, so they run last, on an idle machine. Their limits, workloads and assertions are unchanged.
- **Cost:** They no longer meet the load of other tests.
- **Later:** The first failed on [a starved machine](../starved-tests.md) too, and its page's load no longer has the 5 s.
