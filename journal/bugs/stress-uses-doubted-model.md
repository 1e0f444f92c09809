# A stress priced an option by a doubted model with no flag

- **Found by:** A tester of the margin engine (a model).
- **How it showed:** At 8% down, a hedged fund lost nothing where its own vector said 117,060. An account on `rules` needed no vector for that.
- **Cause:** A shock moves every option by the model, but only holders in a class or a scan saw doubts about it, and a stress copied the real flags.
- **Fix:** `Market.isMarkedByModel` counts as a use of the model. A stress asks the reference about each account's doubted options. See also [supplied-vector-hides-doubt.md](supplied-vector-hides-doubt.md).
- **Test:** `ModelBesideAVectorTest.soDoesAShockThatMovesTheOption`.
- **Cost:** More stresses are flagged, such as those of a seller on `rules` of an option marked at zero. While any option is doubted, a stress reads each account's lots once more.
