# Full witnesses never got their room back

- **Found by:** A tester of the replicated core (a model).
- **How it showed:** Two nodes returned after the witnesses had filled up, and nobody was elected.
- **Cause:** A full witness was counted out of elections, and a leader stepped down because it took no entries. With no leader no second node got a snapshot. Dropped segments were also kept as spares.
- **Fix:** A witness that offers its vote counts toward an election, and a full one deposes no leader. It asks the nodes for snapshots, takes any later start that two sites have, and deletes its spares.
- **Test:** `NineVotersTest.fullWitnessesGetTheirRoomBackWhenASecondNodeReturns`.
- **Cost:** None.
