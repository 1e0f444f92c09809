# A shard that had been away took a revoked token's fills

- **Found by:** A tester of the connectors (a model).
- **How it showed:** Shard 1 was paused during a revocation, and booked two or three of the token's fills as it came back. Restarted while shard 2 was down, it booked them without end.
- **Cause:** A revocation can enter at any shard, but shard 1 never doubted that it had them all.
- **Fix:** A node that has been cut off vouches for no token until it has asked the other shards once.
- **Test:** `ReturnTest`, which was not run without the fix. In one run of the tester's script the pause let no fill through.
- **Left:** A shard that does not answer is taken to have revoked nothing, so the second case stays, and the script is expected to fail.
  In a later run it booked none of the first case's fills, and 903 of the second's. `revoke` used to say that the nodes which had not answered could show the token only stale answers. It now names this case.
- **Why that stays:** Shard 1 was down for the whole revocation, and shard 2 is down from before it returns. So nothing that it can read or hear differs from a day on which no token was revoked, and it must do the same on both.

  | It could | But |
  |---|---|
  | Refuse issued tokens until every shard has answered | On that other day a sound shard refuses every venue's fills for as long as another shard is down, and a venue that can't resend loses them. The other shards wait for shard 1 in that way, as they need its terms too |
  | Make `revoke` need shard 1 | A stolen token could then go on booking in every running shard while shard 1 is down. That takes one outage, and this bug takes two |
  | Refuse them for a fixed time | The fills are booked once it is over |

- **Narrowed:** It no longer passes in silence. A node notes the writers that it admits until every shard has answered it (`UnconfirmedTokens`). If the revocation of one then comes from a shard that had not, the node opens
  the gap `revoked-NAME`. `UnconfirmedTokensTest` and `TokenTest.aShardThatAdmittedATokenWhileItsRevocationWasOutOfReachFlagsTheAccounts` cover it. `admin.token` is not noted, as revoking it needs every shard.
  The notes were first kept only in memory, and a tester of that fix (a model) lost the flag by restarting the shard again. They are now in `NAME.unconfirmed-tokens`, with any gap that is not saved yet. A call does not wait for that write.
  So the gap comes only once the admitting node is up, and not at all if its machine is lost, or if it dies before the write ends. Journaling the notes would close both, and would take a new kind of input.
- **Cost:** One round of questions after an outage of over a second, or up to two seconds if another shard is down.
