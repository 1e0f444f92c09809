# Only the last release can be a peer

Four known issues came from running beside nodes of versions 5 and 6. Their leaders could call an old price fresh, and their gateways could send a charge in percent as a flat one. New code can't mend what an old node does.
So a rolling upgrade now starts only from version 7. Every older folder still opens, with all nodes replaced together.

| Question | Decision | Why |
|---|---|---|
| Can the greeting turn old nodes away? | No | Versions 5, 6 and 7 share their protocol numbers, and a new number would turn version 7 away too |
| How is an old member known? | By the version that it reports twice a second | Every release since 0.5.0 sends it |
| Does an old member always stop a new node? | Only while the shard has not reached version 7 | After that the old member stops at the first entry that it can't read. Otherwise one node that was started from the wrong build would stop its whole shard |
| How is an old shard known? | One of its nodes serves under version 6 or earlier | A low version alone shows nothing: every node passes through old versions as it replays, and all shards have one at the start of a joint upgrade. A new node never serves under one |
| How is an old folder known? | `OldRules` reads the head of the newest snapshot, and the journal's activations only if that is old | A refusal must come before anything is written, so that the old release can still run the folder |
| May an upgraded shard activate version 8 with a site dark? | Yes. `--upgrade` leaves a marker, which says that a silent member has been replaced too | It serves nothing until then, so waiting for the third site would be an outage |

A node asks the other shards five times a second until each has shown version 7 or later. It does not wait for their answers before it serves, since a shard must work while another is down.
An old node that starts later can therefore reach it for a moment before it stops.

One constant nearly changed a state hash. A shard marked the revocations that it carries with `Version.OLDEST_PEER`, and that mark is stored. It now names version 5.

## What stayed

- **Greetings without fencing.** With no old peer, a node could begin fencing as it starts, and the sequencer could lose its unfenced forms. We tried that one-line change.
  One of the forty seeds of `NarrowLinkTest` with 1% loss then had two stale answers. The change shifts every seed, and we did not trace whether it was the cause, so it is not in. A shard still begins fencing at its first activation.
- **The FIX gateway's path for shards that take no drop copies in columns.** The tests of earlier upgrades use it to write old state.
