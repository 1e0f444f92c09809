"""A refused house schedule is reported against the wrong row. The reply has one outcome for each schedule, and not for each row, so a caller
that pairs rows with outcomes takes a saved row for refused, and the refused row for saved. The `row` of the HTTP error is wrong in the same way.

Promise (python-client.md): submit gives "An Ack with each row's outcome". (http.md): "Each row has an outcome", and in an error "Rows count from 1".
Only the OpenAPI file says that this call differs.
Cause: InputEndpoints.schedules gives AckReplies one Ack for each schedule, and AckReplies.encode calls an Ack's index the row.

With --control each schedule has one row.
"""
from smallrig import CONTROL, Cluster, sys
from shortfall import Client

rows = [
    dict(schedule="GOLD", long_rate="0.3"),
    dict(schedule="BRONZE" if CONTROL else "GOLD", instrument="PINE", long_rate="0.4"),
    dict(schedule="RETAIL", instrument="PINEE", long_rate="0.5"),
    dict(schedule="SILVER", long_rate="0.35"),
]  # Row 3 is misspelt.
with Cluster() as c, Client(c.urls, c.secret) as client:
    c.post("instruments", [dict(instrument="PINE", kind="stock", price="100")])
    outcomes = [ack.status for ack in client.submit("schedules", rows)]
    status, reply = c.call("a1", "/v1/schedules", rows)
    print(f"Python: {outcomes} for 4 rows, of which the third is at fault. HTTP: {status} {reply.get('error')}")
    assert status == 422
    right = [x == "refused" for x in outcomes] == [False, False, True, False] and reply["row"] == 3
sys.exit(0 if right else 1)
