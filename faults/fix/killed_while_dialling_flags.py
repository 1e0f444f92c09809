"""An ordinary night. One node dials. The venue has logged out cleanly, and out of hours its port takes connections and answers
nothing. The node is killed while its Logon waits. Every account is flagged from then on.
The next morning's ordinary Logon, number 1, turns that into a loss that only an operator ends. No message was ever missed.
Right: no flag. Cause: the shard keeps the connection open, since nobody can tell it that the venue never answered.
In the control the node is not restarted."""
import signal
import socket
import time
from venue import BASE, CONTROL, Cluster, Venue, check, fill, run

DIAL = f'dial = {{host = "127.0.0.1", port = {BASE + 27}, nodes = ["a1"], reconnect_seconds = 1}}'


def main():
    with Cluster({"VENUE": DIAL}) as cluster:
        venue, listener = Venue(cluster), socket.create_server(("127.0.0.1", BASE + 27))
        assert venue.take_call(listener)
        venue.send(fill("E1", "A"))
        venue.settle()
        assert venue.log_out()
        waiting = listener.accept()[0]
        assert b"35=A" in waiting.recv(4096)
        time.sleep(1)
        if not CONTROL:
            cluster.kill("a1", signal.SIGKILL)
        listener.close()
        waiting.close()
        if not CONTROL:
            cluster.start("a1")
            cluster.ready("a1")
        time.sleep(6)
        check(not (seen := cluster.see("A")).flagged, f"in the night: {seen}")
        venue.new_numbering()
        assert venue.take_call(socket.create_server(("127.0.0.1", BASE + 27)))
        venue.send(fill("E2", "A"))
        venue.settle()
        time.sleep(6)
        check(not (seen := cluster.see("A")).flagged, f"the next morning: {seen}")


run(main)
