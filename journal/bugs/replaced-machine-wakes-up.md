# A replaced machine that woke up lost saved fills

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** a1's machine hung, and was replaced by the runbook, which did not say to turn it off. The new a1 and b1 saved 100 fills while c1 stalled. The old a1 woke up and b1 died. In 2 runs of 4 the old a1 and c1 then served without those fills, and with no mark.
- **Cause:** a link took any boot for its peer's latest if it answered the handshake. That proves only that the boot is alive. The old one was still verified in its own memory.
- **Fix:** a link remembers the boots that a later one has replaced, and never takes one of them again. The runbook's first step is to turn the old machine off.
- **Test:** `CountingRulesTest.aBootThatAnotherHasReplacedHasNoVote` failed without it. With one process to a name, a replaced boot is dead, so the rule changes nothing that the Spin model has.
- **Cost:** about 50 bytes for each restart of a peer. While both processes run they still take each other's connections, so the shard can be down to two nodes.

## A node that has started since

- **Found by** a tester of that fix (a model).
- **Showed as:** b1 and c1 were restarted while the old a1 hung. It woke up, and both took it for the later boot and shut the new a1 out for good. Its vote counted too.
- **Cause:** a node knew only the boots that it had met since its own start.
- **Fix:** a greeting already says whether its sender has ever heard the recipient. A boot that says so, and that this one has never met, heard an earlier boot of this node. So it is no successor of a boot that this one has met, and is not taken in its place. With one process to a name that never turns a live boot away, so the Spin model is unchanged.
- **Test:** `CountingRulesTest.norIfItHasHeardAnEarlierBootOfThisNode` failed without it. The tester's script of real nodes failed without it, and passed three times of three with it.
- **Cost:** none.
- **Left:** a node that starts while the old machine is awake may meet that one first. It then keeps to it and turns the new one away, until it or the new one is restarted. And an old boot that never heard a node at all passes there for a later one, for which `norIfThisNodeHasStartedSince` is expected to fail. Either can still lose fills.
  Boots have no order: the new disk is empty, and clocks may be wrong. Journaling each verified boot would give them one. That changes how votes and copies are counted, the snapshots and the model, and was not tried.

What this note leaves open was dealt with in [a later release](../fencing.md).
