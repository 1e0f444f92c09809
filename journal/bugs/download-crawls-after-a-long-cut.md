# A snapshot's download crawled after a long cut

- **Found by:** A developer (a model).
- **How it showed:** Seed 87 of `SimulationTest` took over 20 s to heal, with three chunks every 8 s.
- **Cause:** A retry asked only for the narrowed window. The chunks that had been asked for beyond it each waited out another silence.
- **Fix:** Chunks that are known to be lost are asked for again as the window reaches them.
- **Test:** That seed.
- **Cost:** None.
