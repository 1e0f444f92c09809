# A replaced machine that woke up lost saved fills

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** a1's machine hung, and was replaced by the runbook, which did not say to turn it off. The new a1 and b1 saved 100 fills while c1 stalled. The old a1 woke up and b1 died. In 2 runs of 4 the old a1 and c1 then served without those fills, and with no mark.
- **Cause:** a link took any boot for its peer's latest if it answered the handshake. That proves only that the boot is alive. The old one was still verified in its own memory.
- **Fix:** a link remembers the boots that a later one has replaced, and never takes one of them again. The runbook's first step is to turn the old machine off.
- **Test:** `CountingRulesTest.aBootThatAnotherHasReplacedHasNoVote` failed without it. With one process to a name, a replaced boot is dead, so the rule changes nothing that the Spin model has.
- **Cost:** about 50 bytes for each restart of a peer. While both processes run they still take each other's connections, so the shard can be down to two nodes. If both peers have started since the replacement, it is the new boot that they shut out, until it is restarted. A tester of the fix (a model) found that, and `faults/operator/woken_machine_shuts_out_its_replacement.py` is expected to fail. The fix stays, as the old fault lost fills.
- **Left:** a node that has started since the replacement never met the old boot, and takes it for a later one. `norIfThisNodeHasStartedSince` is expected to fail. Boots have no order: the new disk is empty, and clocks may be wrong. Journaling each verified boot would give them one. That is a change to the election and its model, and was not tried.
