"""W2 (a 422 marks the refused rows, and the rest are saved), firm-wide-inputs.md (one list keeps its order). No fault.
POST /v1/instruments has 300 rows, and row 2 is refused (a held instrument's multiplier). Rows 257 to 300 then pass rows 1 to 256.
(a) Row 1 raises ELM's long_rate and row 300 its short_rate: every attempt is 503 "held up", the bad row is never named, and long_rate is never set.
(b) Row 1 defines NEW and row 300 gives its rate: row 300 is refused, "not defined yet".
Cause: SubmitCall.sendInHalves starts the halves behind the later batches, which are in flight already under later stamps.
Right: 422 with row 2 alone refused, or 400 with nothing changed. The control's row 2 is good."""
from clientrig import CONTROL, Cluster, fill, run


def case():
    with Cluster() as c:
        c.stock("ELM")
        c.stock("OAK")
        c.post("accounts", [dict(account="A", cash="100000")])
        c.post("fills", [fill(1, "A", 100), fill(2, "A", 4, "OAK")])
        second = dict(instrument="OAK", **(dict(short_rate="0.5") if CONTROL else dict(multiplier=10)))
        others = lambda stem: [
            dict(instrument=stem + str(i), kind="stock", price="1", feed="manual") for i in range(297)
        ]
        rows = [dict(instrument="ELM", long_rate="0.9"), second, *others("N"), dict(instrument="ELM", short_rate="0.9")]
        codes = []
        while len(codes) < 6 and set(codes) <= {503}:
            codes.append(c.call(c.nodes[len(codes) % 3], "/v1/instruments", rows)[0])
        assert 0 not in codes
        required = c.get("accounts/A")["requirement"]
        code, reply = c.call(
            "a1",
            "/v1/instruments",
            [
                dict(instrument="NEW", kind="stock", price="5"),
                second,
                *others("M"),
                dict(instrument="NEW", long_rate="0.9"),
            ],
        )
        last = reply.get("results", [{}])[-1]
        return codes[-1] == 503 or codes[-1] != 400 and required != "9100.00" or last.get(
            "status"
        ) == "refused", "(a) replies %s, requirement %s (9100.00 with row 1); (b) reply %d, row 300 %s" % (
            codes,
            required,
            code,
            last,
        )


run(case)
