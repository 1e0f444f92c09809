# Three waits with two sites running, which no safe rule ends

- **Found by** the project's own records. They stay open, with scripts in `faults/`: `restart_before_the_pair`, `two_restarted_sites_wait` and `lost_partner_stops_shard`.

Each is shown by two histories in which the running nodes hold the same bytes, while a saved fill is missing in one. The options are `consensus/spec/check`'s, which runs each counterexample.

## A crash before the pair has formed

A and B run, C is dark, and B has restarted. Either B merely crashed, or A was cut off for a moment, B and C saved a fill, and B came back with a disk from before that.
`-DPEER_VOUCHES_UNASKED` lets a leader verify a peer whose disk equals its log, and Spin loses a fill with one restart. Pairing at once would only trade this wait for the third.

## Both survivors restart

Either they merely restarted, or C came back in between and saved a fill with B, and B has its disk from before.

A promise on both disks would tell these apart, if A erased its record before B could work with C. But an operator may attest that A has stopped, and then B goes on with C while A's disk
keeps the record. If B later comes back with a copy from the time of the pair, and A with its own disk, both records stand and the fill is lost. This one was weighed by argument.

## The attempt: a mark in the machine's memory

For both waits, a process could leave its term and its log's end where no backup reaches and a reboot clears them. Its next boot would be verified if its disk matched the mark, and its peer had met no boot in between.
It was modelled without pairs, which could only add ways to fail:

| Options, with `-DMARKS` | Restarts | Result |
|---|---|---|
| `-DOPERATOR`: a node stays on its machine | 3 | holds |
| `-DFORMER_MACHINE`: it may move and come back, and nobody attests | 3 | holds |
| Both | 2 | **fails** |

While C is away, B's folder is copied to another machine, and an operator truthfully attests it. A and B save a fill. Then A goes dark, C returns, and B is started on its former machine, whose old disk
still matches its mark. B and C hold just what they would if B had only crashed. Spin's shortest trail takes these steps with a vote in place of the fill, and ends with two leaders of one term. Today that waits, and loses nothing. So the mark would trade a fill for a wait, and it was not built.
To refuse an attestation on another machine would not do, as a cloned machine can't tell that it is one. A mark that expires would rest safety on clocks.

## One of a pair is lost, and the third returns

A hears C, and not B. Either B is gone, or it is cut off and still holds A's promise. If A and C then save a fill, C goes dark, and A comes back with an old disk, B vouches for it and the fill is lost:
`-DPARTNER_STILL_RUNS`. B can't decline, since it sees just what it would if A had crashed during the pair: silence, and a new boot. So one of those two cases must wait, and the rule
[chose](../pair-rule.md) the rarer.
