# A broken link stalled the fetching of the fill index for a second

- **Found by:** CI. `TextIdentitiesTest.theFarSiteFetchesManySegmentsInEachRoundTrip` had 128 of 132 segments in its time.
- **How it showed:** An emptied node stopped fetching, and so served a second later, for each break of its link to the peer that it fetched from.
- **Cause:** The simulated link broke under one piece. The replica was told, but passed that on only to its submissions, so the refill waited out its second of patience.
  The fault is old. Other changes had shifted the run's random numbers, so that the loss fell on a piece.
- **Fix:** When its peer's link breaks, the refill asks again for every piece that is under way, and keeps those that have come. Its timer runs on, so it still gives up a peer that sends nothing.
- **Test:** That one, unchanged, and `whatABrokenLinkLostIsFetchedAgainAtOnce`, which breaks the link on purpose. Both fail without the fix.
- **Wrong guesses:** The remaking of lost segments, and the clocks. The test passes at both of those commits. Asking for the status while it ran hid the fault, as that shifts the run too.
- **Cost:** Up to 16 pieces may come twice after a break.
