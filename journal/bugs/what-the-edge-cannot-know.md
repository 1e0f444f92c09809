# Faults at the edges that the cluster can't tell from right use

Testers (models) showed each. Their scripts in faults/ still fail. No change was tried: in each, the cluster sees the same as in a case that must stay quiet.

| Script | It looks just like | What closing it would cost |
|---|---|---|
| `killed_while_dialling_flags` | A venue that answered the Logon and sent fills to the node as it died | Silence about those fills, if its numbers are then reset |

Three more were listed here, and have since been mended: [two sources](one-trade-under-two-sources.md), [a venue that answers no probe](venue-that-answers-no-probe.md) and [a full shard](full-shard-flags-nobody.md).
