# Limits of the clients that the promises state

These were listed as faults. Each was read against the promises, and left as it is. The first three [fall short of the goals](checked-tests.md#faults-that-were-judged-to-be-none) all the same.

| What | The words | Why it stays |
|---|---|---|
| An answer is older on arrival than it says | "An HTTP caller must add its own, and so must a subscriber who reads slowly" | A node can't know the way to its caller. Its own share is [now counted](one-envelope.md) |
| A stale-ok read, or the stream, gives an older tag | "with no promise of order"; "The stream has its own order" | With a token, stale-ok reads keep their order, and [so does a stream that resumes](bugs/resumed-stream-older-than-its-token.md) |
| A cut-off site is fresh for a moment | "marked stale once their prices are 250 ms old" | [A cut can't be told from an election sooner](one-envelope.md#what-it-does-not-do) |
| An account moves between pages | "Each page of shortfalls is read afresh" | One page of any length is at one tag |
| Later inputs pass one that failed | "If a batch fails, later ones may pass it" | They have been sent by then. A declined batch is [no longer passed](bugs/thread-order-lost-after-outage.md) |
| A resent input is a duplicate of itself | "Seldom, a resent input is a `DUPLICATE` of itself, and is booked once" | No figure is wrong |
| A call that fails as unavailable has changed something | "has an unknown outcome. Send it again" | The failures that say that nothing changed [now mean it](final-outcomes.md) |
