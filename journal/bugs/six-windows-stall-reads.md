# Six windows of the console at one node stalled its reads

- **Found by:** a tester of the console (a model).
- **How it showed:** The sixth window did not load, and the others said that their reads were held up.
- **Cause:** A browser makes six connections to a node, and each window's stream kept one.
- **Fix:** The stream is fetched without cookies. A browser pools such connections apart, so reads keep their six. If that has never worked, as behind a proxy that wants its cookie or in a seventh window, the page tries with cookies.
- **Test:** `ConsoleMarksTest.sixWindowsAtOneNodeCanRead` and `behindAProxyThatWantsCookiesTheStreamSendsThem`, in Chromium.
- **Not chosen:** One stream for all windows, by a shared worker: each has its own token and cursor. HTTP/2 or a WebSocket: a second protocol on the node's port.
- **Cost:** A seventh window should wait 6 s for its stream, and a twelfth still holds reads up, which the page says. Neither was tried.
