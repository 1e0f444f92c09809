# A wrong replica and its copy answered once the right one had gone dark

- **Found by** a tester of these fixes (a model).
- **How it showed.** A minute after the right replica stopped, the other two answered 1,000,000 for 1,500,000.
- **Cause.** I let any two that agree go on without a silent peer.
- **Fix.** They do so only if each has replayed from a snapshot of its own making, which a fresh copy cannot.
- **Test.** `DisputesTest.aCopyAndItsSourceNeitherOutvoteTheThirdNorGoOnWithoutIt`.
- **Cost.** Two right replicas, of which one is a fresh copy, wait for a wrong third that has gone. Restarting them ends that.
