# An HTTP reply's ages left out its encoding

- **Found by:** A tester of the clients (a model).
- **How it showed:** An export of 120,000 accounts said 157 ms for 685.
- **Cause:** The wait was read before the body was encoded.
- **Fix:** `Seen.written` encodes again with an allowance. See [the design](../one-envelope.md).
- **Test:** `EnvelopeTest.anAgeCountsTheTimeThatItsReplyTookToEncode`.
- **Cost:** A reply that takes over a millisecond to encode is encoded twice or more, and a very long one is stale, as `slow_call`.
