# A link that dropped only large packets left a site stale

- **Found by** the project's own records.
- **Showed as:** behind a proxy that stops a connection at its first frame of over 1,400 bytes, a follower was not ready for as long as the fault lasted.
- **Cause:** a link was judged by its beacons, which are small.
- **Fix:** if a peer is heard for 2 s while the oldest bulk segment does not arrive, the transport passes nothing more on that link. The beacons stop, and the [detour](../detours.md) begins as for any cut.
  After 6 s what is stuck is dropped with its session, and the link is used again only once it has carried a large probe. Behind the same proxy the follower was then ready again within about 2 s.
- **Test:** `PeerMeshTest.aLinkThatDropsLargePacketsPassesNothingUntilItIsMended`.
- **Tried and dropped, by argument:** beacons on the bulk channel, which can't tell a long message on a narrow link from a stuck one; large beacons, which cost every link all day; and ending the
  session at once, which would never let a very narrow link finish a message.
- **Cost:** the site is stale for those 2 s. A link that takes over 2 s for one segment counts as failed meanwhile.
