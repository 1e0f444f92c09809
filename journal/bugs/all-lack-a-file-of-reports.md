# A shard waited for good when all three nodes lacked a file of text identities

- **Found by** a reader of the project's own records (a model).
- **Showed as:** no node applied anything until an operator copied the file in.
- **Cause:** a node looked for such a file only at its peers.
- **Fix:** a segment's bytes follow from the journal alone. When none has come for 5 s, a node copies it from its archive, or replays its history from the newest snapshot that names no lost segment, until
  that has sealed it again. The name holds a digest, so the result is proved. It tries again each minute, which also notices a file that was copied in.
- **Test:** `TextIdentitiesIT.aSegmentThatEveryNodeHasLostIsMadeAgainFromTheJournal`.
- **Considered:** going on without that date's identities. Any replica that had the file would judge repeats otherwise, so the loss would have to be journaled, by a shard that can apply nothing.
- **Left:** if the history of all three has also been dropped, with no archive, the identities exist only in backups, and the shard waits. Going on would book each resent execution of that date twice, or refuse them all.
  `TextIdentitiesIT.aShardGoesOnWithoutASegmentThatIsBeyondAllHistory` is expected to fail. With the segment left in place, it passes.
