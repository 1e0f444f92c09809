"""W1, W2, "a final outcome for every row". No fault, the brief's distances. POST /v1/instruments has 300 rows, of which 60 would change a held
instrument's multiplier. At the far site every attempt is 503 after 4 s: no row is named, and the good rows near the end of the first batch are never saved.
Cause: SubmitCall.sendInHalves sends the parts one after another, each with a round trip to the leader, under the call's first deadline. A resend starts again
from the top. Right: 422 or 400. The control has one bad row."""
from rig import Cluster, run_script


def case(control):
    with Cluster(1, wan=True) as c:
        c.post("instruments", [dict(instrument=f"H{i}", kind="stock", price="100", feed="manual") for i in range(60)])
        c.post("accounts", [dict(account="B", cash="100000")])
        c.post("positions", [dict(account="B", instrument=f"H{i}", quantity=1) for i in range(60)])
        rows = [dict(instrument=f"N{i}", kind="stock", price="1", feed="manual") for i in range(300)]
        for i in range(1 if control else 60):
            rows[4 * i + 3] = dict(instrument=f"H{i}", multiplier=10)
        codes = []
        while len(codes) < 4 and set(codes) <= {503}:
            codes.append(c.call("c1", "/v1/instruments", rows, 20)[0])
        assert 0 not in codes
        saved = sum(i["instrument"][0] == "N" for i in c.get("/v1/instruments")["instruments"])
        return (
            codes[-1] == 503,
            f"replies at c1 {codes}; {saved} of {sum('kind' in r for r in rows)} good rows saved; then at a1: {c.call('a1', '/v1/instruments', rows, 20)[0]}",
        )


run_script(case)
