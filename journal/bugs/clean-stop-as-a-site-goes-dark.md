# A clean stop just as a site went dark stopped the shard

- **Found by** a tester of the core (a model).
- **Showed as:** c1 died, b1 got SIGTERM at once and started again, and no fill was saved for 30 s.
- **Cause:** a stopping node promises only once the third has been silent for 300 ms, and it was gone after 150.
- **Fix:** it stays until it has heard both peers since the signal, or its promise is held, or no peer could take one: for 2 s at most. No rule of voting changes.
- **Test:** `BeforeThePairTest.aNodeThatIsStoppedJustAsASiteGoesDarkCanStartAgain`.
- **Tried and dropped, by argument:** promising at every stop. Only one peer may hold a promise, so it would bind each rolling restart to a peer that may be the next to go.
- **Cost:** such a stop takes a few tenths of a second more. A site that goes dark while the node is already down leaves one site, and [the shard waits](waits-with-two-sites-running.md) for all three.
