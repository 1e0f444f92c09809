"""A cut-off site answers `get --at TIME`, `what-if --at TIME` and `export --at TIME` for a time after the cut with its last figures, and does not say that it is out of touch.
At that time A was 20,000 short. Site c says that it had an excess of 30,000. Its only mark is `past`, which every right answer about the past has too.
Promise: a time means "the last journal position by then". A node without its majority answers "marked `out_of_touch`" (desk.md).
Cause: PastQueries.positionAt gives the node's own latest tag for any later time. The envelope says that the node is behind, but JsonViews.enveloped adds that reason
only to a reply that is not stale already, and these three commands never call ReadOptions.printIfBehind. Over HTTP `partial_shards` is the only sign.
--control leaves the link up."""
import time
from deskrig import Link, account, fill, instrument, quoted
from hostrig import BASE, CONTROL, Cluster, iso, run, say

VIA = BASE + 90


def case():
    routes = ",".join(
        '{from="%s",to="c1",peer="127.0.0.1:%d",client="127.0.0.1:%d"}' % (s, VIA, BASE + 13) for s in "ab"
    )
    with Cluster(extra="routes=[%s]" % routes) as c:
        link = Link(VIA, c.port("c1", "peer"))
        c.up()
        instrument(c, "ELM", 100)
        account(c, "A", 30000)
        token = c.answer("A", "c1")["token"]
        if not CONTROL:
            link.cut()
        time.sleep(1)
        fill(c, "A", "ELM", 2000, 100)
        time.sleep(1)
        then = iso()
        assert c.get("/v1/accounts/A?at=" + quoted(then))["shortfall"] == "20000.00"
        say("HTTP at c1:", c.call("c1", "/v1/accounts/A?after=%s&at=%s" % (token, quoted(then))))
        faults = []
        for command in (["get", "A"], ["what-if", "A", "--cash", "1"], ["export"]):
            code, text = c.cli(*command, "--at", then, "--site", "c", "--stale-ok")
            say(command[0], code, text)
            is_right = "20000.00" in text.replace("20,000", "20000")
            if code == 0 and not is_right and not any(word in text.lower() for word in ("touch", "partial", "leader")):
                faults.append(command[0])
        return (
            bool(faults),
            "these gave no shortfall for a time when it was 20,000, with no mark but `past`: %s" % faults,
        )


run(case)
