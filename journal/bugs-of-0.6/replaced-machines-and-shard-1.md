# Replaced machines, revocations and shard 1

Each of these was a known issue of 0.6.0 with a test that was expected to fail, except the manifest's, which was found by reading.

## A replaced machine that kept running

With a site dark, a machine that was cut off and replaced could vouch for its partner's new machine, and saved fills were lost. Its next start could also displace its replacement.
[The earlier work](../fencing.md) concluded that nothing reachable knew of the replacement. The administrator's folder does, since every new machine is installed from it.

| Option | Verdict |
|---|---|
| A file of replacement dates that each new machine gets | It can be left out of a copy or a Kubernetes secret, and then fails silently |
| Refuse certificates that are dated before the replacement | A replacement on a fast clock would shut out every later certificate |
| Each certificate states the shard's replacements, with times that only rise | Chosen. No machine can start without it, and a peer that was dark learns it from any later certificate |

The claims are URIs among the subject's alternative names, which 0.6.0 ignores. The subject could not carry them, as 0.6.0 compares it whole.

A certificate can't show that it is being used for a second machine. So a node with TLS refuses to start where it has never run, and `replace` lets it by writing an empty high-water file into the new folder only.
A backup on a new machine is refused too. A lost data folder on the same machine leaves the high-water file, and heals with no operator, so the checker's faults did not change.

`ReplacedHostTest` stages the loss with real nodes, and fails without the check of the certificate. It replaces the two expected failures of the simulation, which has no transport.

What is left: an operator can keep a copy of the new folder and use it twice, or work from an old copy of the administrator's folder. A whole image of a machine from before the replacement knows nothing of it until it meets a later certificate,
and nor does a site that has been dark since. Such a site can forward the old machine's messages to a peer that refuses it, and the voting rules then apply as before.

## A witness with another name

A certificate now states its holder's role. One of 0.6.0 states none, and is judged as before, by the list of voters and then by its name.

## All sites on one Kubernetes machine

The manifest now has a zone selector whose placeholder is not a valid label value, so the API server rejects it. Copying one zone into all three manifests would have passed that, so a required anti-affinity also keeps other sites' pods out of the zone.
Neither was tried in Kubernetes.

## Shard 1's silence

See [the notice](../firm-wide-notice.md).

## A missed revocation

The node that admitted a revoked token kept that fact in a file, so the flag was lost with its machine. The ledger now judges it.

| Option | Verdict |
|---|---|
| Open the gap if the revocation arrives over 2 s late and the shard has taken any input since | Built first. With real nodes, a revocation during a restart of shard 2, or a pause of 4 s, flagged every account although the token had never been used |
| Count only the time for which the shard has had a leader | It still guesses, and a slow carrier would flag everybody |
| Keep a time for each source, and compare it with the token's scope | It costs something for each fill, and says nothing of an `admin` token |
| Each node journals the use of a writer's token, at most once a second, while any shard has given no current answer for 2 s | Chosen. The ledger knows which token was used, and an ordinary day journals nothing |

The node submits that record before the token's inputs, but does not wait for it. A machine that is lost within that one commit can leave inputs in another shard with no record.
A recovery's own revocations open no gap. They are known by a marker in their last batch, so one that ends over 1,023 tokens can open gaps for those that were in use.

## Review

A model that had not written these changes read them, and tried them on two shards of real nodes with TLS. The six nodes shared four cores with other work, so the times are rough.

- The first rule for a missed revocation raised the false gaps that are described above, and was replaced. The same restart and pause now flag nobody.
- After an idle spell, one instrument took 96 to 282 ms against 76 to 145 ms on 0.6.0, and a token 95 to 383 ms against 77 to 297 ms. A file of 20,000 instruments took 23 s against 19 s.
- No firm-wide input was refused when it was timed to race the closing of the notice (16 tries), just after either shard's leader was killed or paused (at most 347 ms), or after a recovery of either shard.
- With shard 2 down, HTTP gave 503 and the commands gave an error that names `attest-down`, while shard 1 saved fills in under 40 ms. That error still begins by saying that the outcome is unknown, and does not name the absent shard.
- A replaced machine joined, a lost data folder healed with no operator, and a renewal of all six certificates, one node at a time, failed none of 735 calls.
- `check --seconds 45 --seed 7 --shards 2` is starved on those cores, and fails alike on both builds. A pause took 60 s to end in fresh answers, against 54 s on 0.6.0. Both runs broke `HEALS`, and `EXACT` through the gap of a FIX session. It should be run again on idle cores.

One case is left, which was found by reading. If shard 1 is recovered from a backup that was made before it first closed or renewed its notice, it takes the notice to be open, although another shard may have closed it in the lost stretch.
That shard must then be cut off from shard 1 for the difference to show.
