# A wrong figure of which the cluster has no sign

A reader of the project's own records (a model) found it. The same inputs also come from a firm whose figure is right.
So any flag or refusal falls on that firm too, and the question is only whether it would do so on an ordinary day.

| Bug | Script in faults/ | What was considered | Why not |
|---|---|---|---|
| A request that a proxy held up undoes a later change | `stress/delayed_request_undoes_a_change` | Refusing a change on a connection that is older than the latest change of the same thing | Every pool of connections does that in plain use, and a proxy that holds the request before it connects defeats it. The bytes are those of a caller that means to go back. It needs a token or a deadline in every such request |
