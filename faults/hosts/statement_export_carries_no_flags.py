"""`export --positions` and `--cash`, and their HTTP calls, give a half-loaded account and one with a saved trade in suspense as if they were whole.
The replies say "stale": false and "reasons": [], and the command prints nothing beside the table. `export` at the same tag flags both.
Promise: "Lists, exports and the stream carry the same flags" (promises.md, Honest).
Cause: Inventory.Packed holds no reasons, and ExportCommand.write and StatementEndpoints.export report only that a node is behind.
--control completes the opening and defines the instrument, so that no flag is due."""
import json
from deskrig import HOUR, account, fill, instrument, save
from hostrig import CONTROL, Cluster, iso, run, say


def case():
    with Cluster() as c:
        c.up()
        instrument(c, "ELM", 100)
        if CONTROL:
            instrument(c, "NEW", 20)
        account(c, "WAITS")
        fill(c, "WAITS", "NEW", 4000, 20)
        opened = iso(-HOUR)
        save(c, "accounts", dict(account="HALF", cash="500000", as_of=opened))
        save(c, "positions", dict(account="HALF", instrument="ELM", quantity=10, as_of=opened, complete=CONTROL))
        flagged = [a["account"] for a in c.get("/v1/export")["accounts"] if a["incomplete"]]
        assert sorted(flagged) == ([] if CONTROL else ["HALF", "WAITS"]), flagged
        outputs = {"/v1/export/" + kind: json.dumps(c.get("/v1/export/" + kind)) for kind in ("positions", "cash")}
        outputs.update({"export --" + kind: "%d %s" % c.cli("export", "--" + kind) for kind in ("positions", "cash")})
        say(outputs["/v1/export/cash"])
        warns = lambda text: text.startswith("1 ") or any(
            word in text.lower() for word in ("incomplete", "suspense", "half_loaded")
        )
        silent = [name for name, text in outputs.items() if flagged and not warns(text)]
        return bool(silent), "`export` flags %s, and these gave no sign of it: %s" % (flagged, silent)


run(case)
