# A node that is catching up refuses a scraper's token: no bug

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** a node that had restarted while both peers were down answered 503 at `/metrics`, so Prometheus counted it as down.
- **Why it stays.** The manual promises just that: "A node that is catching up refuses issued tokens with 503", and without the role `read` a token gets no "status or metrics".
  The node has the same files whether or not the token was revoked while it was away, and `TokenTest` requires the 503 for the revoked one in the very same state.
- **What an operator has.** `ShortfallNodeDown` fires, and says "down or catching up", which both mean that the shard can't lose another site. `/readyz` needs no token, and says what the node waits for.
- **Considered:** serving only what `/readyz` tells to any token. That would answer 200 to a revoked or invented one, and silence that alert's 30 s for the minute of another.
