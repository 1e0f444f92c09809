# A late node of a new shard took its parent's second fork

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** Two nodes of a new shard served. Their parent was recovered from an older backup, and forked again. The third node fetched that state, and all three then disputed each other and answered nothing.
- **Cause:** A new node tried the parent before it asked whether its own shard had begun.
- **Fix:** It asks its peers first, and rebuilds from them if one serves.
- **Test:** `ForkFilesIT.aNodeThatComesLateTakesItsShardsStateAndNotItsParents`.
- **Cost:** A late node copies what it lacks of the fill index from another site. A dark site delays the others' first fetch by up to 3 s.
- **Left:** If neither peer serves at that moment, the node sees just what it sees at a true beginning. The dispute then loses nothing, and ends once that node is stopped and emptied.
  `faults/operator/late_child_while_peers_are_down` shows it. Letting its two peers outvote it with no earlier hash in common would let [a copy pass for a second opinion](../disputes.md#whose-hash-counts).

What this note leaves open was dealt with in [a later release](../fencing.md).
