# A new shard waited for a site that was lost during `reshard`

- **Found by** the project's own records.
- **Showed as:** with site c lost just after the fork, the moved accounts, firm-wide inputs and lists waited for its return.
- **Cause:** every start is unverified, so a first election took all three nodes.
- **Fix:** the parent's journal is the witness that no old disk can be. None of a new shard's nodes votes until that journal says that the shard begins. A boot which finds no
  such word there has no earlier boot's promise to keep, so it is verified. A node has the word journaled once it hears enough peers for an election.
  A parent that has been through a recovery since, or whose fork is from an earlier version, vouches for nobody, and its child needs all three as before.
- **Test:** `FoundingTest`, `ForkTest`, `ForkFilesIT.aNewShardBeginsWhileASiteIsDark`, and 500 seeds of `SimulationTest`.
- **The model** holds with `-DFOUNDING`: 2 terms with any number of restarts, pledges and the operator (58.6M states); 3 terms with 2 restarts (13.5M); and with a promise,
  final promises and the operator (32.5M). `check` runs a smaller search.
- **Tried and dropped:**
  - Trusting any node that has just fetched from the parent. An old disk and a node that never ran then begin the shard again. Spin shows it with `-DFOUNDED_AGAIN`.
  - Holding back only the winner. A boot could then be verified although an earlier one had voted. Spin breaks it with `-DVOTES_BEFORE_FOUNDING`.
  - Naming two boots in the parent's entry. The read shows as much, and a node may restart until its peer is ready.
- **Cost:** a new shard's first election needs its parent's leader, and one entry in its journal. A node that restarts between that entry and the election needs all three.
