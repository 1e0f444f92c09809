# Processes that started many clusters used up the machine's ports

- **Found by:** A developer (a model) who ran the network tests of `node` four times at once.
- **How it showed:** 134 tests failed with `found no 100 free ports in a row`.
- **Cause:** A process held each block of ports that it had ever picked, and a machine has 220. The tests of `node` take over 90, and CI runs them beside those of `cli` and `gateway`.
  A search also probed 99 ports of a block before the one that shows it to be taken, and so could hold a port just as its node started. That came from reading, and was not seen.
- **Fix:** A process holds only its latest 12 blocks, and probes the reserved port first.
- **Test:** `FreePortsTest`.
