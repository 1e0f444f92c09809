"""A venue that has never answered a TestRequest loses its link with no sign. Its fill is missing, unflagged, until its heartbeats
time out. The control's venue answers them."""
import time
from venue import CONTROL, Cluster, Venue, fill, run


class Deaf(Venue):
    def hear(self, message):
        if CONTROL or message["35"] != "1":
            super().hear(message)


def main():
    with Cluster() as cluster:
        venue = Deaf(cluster).log_on()
        venue.send(fill("E1", "A"))
        venue.settle()
        time.sleep(2)
        venue.silent = True
        venue.send(fill("E2", "A", 900))
        time.sleep(7)
        cluster.expect("A", {"IBM": 1000}, "7 s after the link died")


run(main)
