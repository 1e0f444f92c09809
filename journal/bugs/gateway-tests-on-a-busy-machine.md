# Four tests of the gateway failed on a busy machine

- **Found by:** A tester who ran the suite at a load average over 100 (a model).
- **How it showed:** `DoubtsApiTest` hung. `LongCallTest`, `StreamTest` and `ConsoleTest` each failed in their largest case.
- **Cause:** The first dismissed a doubt at its answer's position, which is later after a resend. Held to one shared core, `LongCallTest` and `StreamTest` got 503 for a call of
  tens of thousands of rows, which did not end within the gateway's 4 s. `ConsoleTest` sets up with such calls too; its own failure was not reproduced.
- **Fix:** The position comes from `doubts`. Accounts are set up a thousand to a call, and a call is sent again after a 503, as the manual says. `LongCallTest` keeps its long call. It also
  checks that the call's last account did not exist at the fill's position, which needs no reply to that call.
- **Test:** The four passed when held to four shared cores, with the JVM sized for sixteen.
- **What failed:** On one core, which other programs were using too, the stream's fast subscriber still got an `error` event, and six nodes never became fresh for the console. No limit was raised for that.
- **Cost:** None in the product.
