# One client's token closed a source that others shared

- **Found by:** a reviewer of the documents and the code (a model).
- **How it showed:** A token for some accounts could close or settle any source that it named. Other clients' fills of that source were then refused for good.
- **Cause:** As in [client-token-flags-every-account.md](client-token-flags-every-account.md).
- **Fix:** Both inputs reach a whole source, and need a firm-wide token.
- **Test:** `HolderTest.norCanItCloseOne`.
- **Cost:** The Java client's own settled ranges are refused for such a token. Shards still tell each other their numbers, so a number that is reused across shards within a tenth of a second flags `booked_twice`, where it was a conflict.
- **Nearly missed:** the client put such a range into the batch of its caller's cash, which would have been refused with it. It now travels alone: `ClientsApartTest.aRefusedSettledRangeTakesNoCashAlong`.
