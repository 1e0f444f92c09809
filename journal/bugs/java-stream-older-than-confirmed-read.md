# A Java event was older than a confirmed read or a list

- **Found by:** A tester of the client libraries (a model).
- **How it showed:** 34 of 1,228 events were older than a `CONFIRMED` read that had already returned, and half of those had the opposite state.
- **Cause:** `LatestAnswers` heard only of session reads, acknowledgements and events.
- **Fix:** It hears of every read. `ListedAnswers` tells it of the answers in lists, details, what-ifs and stresses, once the client has made a session read or subscription.
- **Test:** `ReadTest.norIfAConfirmedReadOrAListOvertookIt`.
- **Cost:** Every read writes one row of that table, and such a client keeps a row for each account that it lists.
