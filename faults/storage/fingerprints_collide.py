"""Two cash movements under one number, whose amounts differ and share a 32-bit fingerprint: the second is a `duplicate`, with no flag.
Right: a conflict. Cause: fingerprints have 32 bits, in snapshots and in the fill index. --control sends an amount with another fingerprint."""
from rig import CONTROL, Cluster, run


def mix(hash, value):
    mask = (1 << 64) - 1
    x = ((hash ^ value) + 0x9E3779B97F4A7C15) & mask
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & mask
    x = (x ^ x >> 27) * 0x94D049BB133111EB & mask
    return x ^ x >> 31


def main():
    seen, start = {}, mix(mix(1, 0), -1)
    for cents in range(1, 1 << 22):
        first = seen.setdefault(mix(start, cents * 10**6) & 0xFFFFFFFF, cents)
        if first != cents:
            break
    with Cluster() as c:
        c.book()
        for amount in (first, cents + CONTROL):
            code, reply = c.call(
                "/v1/cash", [dict(source="bank", sequence=1, account="A", amount="%d.%02d" % divmod(amount, 100))]
            )
        print(first, cents, reply)
        return [] if c.call("/v1/accounts/A")[1]["incomplete"] else ["another amount passed for a repeat"]


run(main)
