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

The node that admitted a revoked token kept that fact in a file, so the flag was lost with its machine. The ledger now judges it, from the time of the shard's last input and the age of the carried revocation.
That costs one comparison for each batch, and nothing for each fill.

The ledger does not know which token sent an input, so the rule is wider in one way and narrower in two.

- A shard that returns from an outage, and takes any trade before the revocation reaches it, opens the gap although the token was not used. A time for each source would narrow that, at a cost for each fill.
- A feed's ticks open no gap. Later ticks replace them, and the gap's remedy, a reconciliation, does not check prices.
- If the shard's gateways booked the token's fills only into other shards, and the shard itself took no input at all, no gap opens.
