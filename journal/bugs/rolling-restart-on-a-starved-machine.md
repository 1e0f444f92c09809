# `RollingRestartIT` fails on a starved machine

- **Found by:** CI, at a load average of 148 on 32 cores, most of it from other programs.
- **How it showed:** A heartbeat was 263 ms old, and said so.
- **Cause:** The test holds four processes to 250 ms of real time. At a load near 60 it passed three times, with oldest prices of 110 to 198 ms. Held to two shared cores, with logging of
  loaded classes on, it failed three times, with ages of up to 400 ms. They came as a node stopped and about a second later, while its next process started on the same cores. A real node has a machine of its own.
  A new leader also links about 200 classes in its first 60 ms, most of them lambdas.
- **Fix:** The build runs this test alone, after the others that start processes. Three of them used to run beside it. Its limits are unchanged.
- **Left:** Load from outside the build can still fail it. No code can keep a bound in real time without a core, and the answers are marked. Linking those lambdas at the start would save some tens of milliseconds, and was not built.
