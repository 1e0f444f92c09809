# The closing of a source overtook a bust

- **Found by:** a tester of storage (a model).
- **How it showed:** One list had the bust of an old fill, and then the closing of its source. The bust was refused for good.
- **Cause:** An amendment whose original has left memory takes effect in a second entry, after the look-up.
- **Fix:** `Stretches` holds any input but a trade, an amendment or cash until the same thread's earlier amendments of numbered fills are acknowledged, in one list or across calls. Holding the connection at the node was rejected: a gateway's is shared, so all its fills would wait for one read of the disk.
- **Test:** `CallOrderTest.whatMayDependOnABustWaitsForItsAcknowledgementThoughThereIsOneShard`.
- **Cost:** A round trip for such an input, and a few type tests for each input of a Java list.
