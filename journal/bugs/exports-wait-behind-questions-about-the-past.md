# Exports waited behind questions about the past

- **Found by:** A recorder of clients' requests, run by a model. A tester (a model) later showed it with abandoned questions.
- **How it showed:** One site's exports failed for 30 s while its nodes were ready.
- **Cause:** Exports of the present shared their turns at the gateway, and their thread at the node, with replays that can take seconds each after their callers have left.
- **Fix:** They have turns of their own, and only an export with a cut-off uses the history thread.
- **Tests:** `ReadEndpointsTest` and `ManyListsTest.anExportOfPositionsDoesNotWaitBehindAQuestionAboutThePast`.
- **Cost:** A node may work on twice as many large replies at once.
