# A currency's zero lost the good tick before it

- **Found by** a tester of prices and the margin engine (a model).
- **How it showed.** A rate of 1.00 never reached the cluster, and a shortfall of 25,000 was missed.
- **Cause.** The Java publisher kept only negative prices apart, so the zero replaced the good tick.
- **Fix.** Zero is kept apart too, and only while it is the latest.
- **Test.** `TickTableTest`.
- **Cost.** One more slot for an instrument that has been at zero.
