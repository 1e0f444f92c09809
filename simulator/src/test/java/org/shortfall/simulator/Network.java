package org.shortfall.simulator;

import static org.shortfall.simulator.Timeline.MS;
import static org.shortfall.simulator.Timeline.US;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/** Three sites' links: 2 ms round trips between the first two, and 35 ms to the third. */
final class Network {
    static final long USUAL_BYTES_PER_MS = 100_000;
    static final double USUAL_LOSS = 0.001;

    private static final int FAR = 2;

    private static final class Link {
        boolean cut;
        int connection;
        long bulkFreeAtNs;
        long bytesPerMs = USUAL_BYTES_PER_MS;
        UnaryOperator<byte[]> corruption = UnaryOperator.identity();
    }

    final int voters;

    private final Timeline timeline;
    private final List<Machine> machines;
    private final Link[][] links;
    private final long[] lastContactNs = new long[3];
    private double loss = USUAL_LOSS;

    /** @param machines every voter's, by its number */
    Network(Timeline timeline, int voters, List<Machine> machines) {
        this.voters = voters;
        links = new Link[voters][voters];
        this.timeline = timeline;
        this.machines = machines;
        for (Link[] from : links) {
            Arrays.setAll(from, _ -> new Link());
        }
    }

    void send(int from, int to, byte[] message, boolean urgent) {
        Link link = links[from][to];
        if (link.cut) {
            return;
        }
        if (from % 3 != to % 3) {
            lastContactNs[from % 3] = timeline.nowNs();
            lastContactNs[to % 3] = timeline.nowNs();
        }
        long arrivalNs = timeline.nowNs() + oneWayNs(from, to);
        boolean lost = timeline.chance(loss);
        if (urgent) {
            if (!lost) {
                deliver(from, to, message, arrivalNs);
            }
            if (timeline.chance(loss)) {
                deliver(from, to, message, arrivalNs + timeline.between(0, 300 * MS));
            }
        } else if (lost && timeline.chance(0.1)) {
            timeline.after(20 * MS, () -> reportBreak(from, to));
        } else {
            long resendNs = lost ? 2 * oneWayNs(from, to) : 0;
            link.bulkFreeAtNs =
                    Math.max(arrivalNs + resendNs, link.bulkFreeAtNs + message.length * MS / link.bytesPerMs);
            deliver(from, to, link.corruption.apply(message), link.bulkFreeAtNs);
        }
    }

    private void deliver(int from, int to, byte[] message, long atNs) {
        int connection = links[from][to].connection;
        timeline.at(atNs, () -> {
            if (links[from][to].connection == connection) {
                machines.get(to).driveMember(member -> member.onPeerMessage(from, message));
            }
        });
    }

    private long oneWayNs(int from, int to) {
        if (from % 3 == to % 3) {
            return timeline.between(50 * US, 200 * US);
        }
        return from % 3 == FAR || to % 3 == FAR
                ? timeline.between(17_500 * US, 19 * MS)
                : timeline.between(MS, 1250 * US);
    }

    void reportBreak(int one, int other) {
        machines.get(one).driveMember(member -> member.onMessagesLost(other));
        machines.get(other).driveMember(member -> member.onMessagesLost(one));
    }

    /** For a break after which the link carries nothing that was sent before. */
    private void reportReconnection(int one, int other) {
        reportBreak(one, other);
        machines.get(one).driveMember(member -> member.onLinkRestored(other));
        machines.get(other).driveMember(member -> member.onLinkRestored(one));
    }

    /** Whether no message has left this site or set out for it since then. */
    boolean isolatedSince(int site, long sinceNs) {
        return lastContactNs[site] < sinceNs;
    }

    void cutOneWay(int from, int to) {
        timeline.trace("cut " + from + " -> " + to);
        forEachLink(from, to, (sender, recipient) -> links[sender][recipient].cut = true);
    }

    /** Cuts one machine off from all others, also at its own site. */
    void unplug(int member) {
        for (int other = 0; other < voters; other++) {
            links[member][other].cut = true;
            links[other][member].cut = true;
        }
    }

    void plugIn(int member) {
        for (int step = 1; step < voters; step++) {
            healLink(member, (member + step) % voters);
        }
    }

    private void forEachLink(int fromSite, int toSite, BiConsumer<Integer, Integer> action) {
        for (int from = fromSite; from < voters; from += 3) {
            for (int to = toSite; to < voters; to += 3) {
                action.accept(from, to);
            }
        }
    }

    void cut(int one, int other) {
        cutOneWay(one, other);
        cutOneWay(other, one);
    }

    void isolate(int site) {
        cut(site, (site + 1) % 3);
        cut(site, (site + 2) % 3);
    }

    void heal(int site, int otherSite) {
        forEachLink(site, otherSite, this::healLink);
    }

    private void healLink(int one, int other) {
        if (links[one][other].cut || links[other][one].cut) {
            timeline.trace("heal " + one + " - " + other);
            links[one][other].cut = false;
            links[other][one].cut = false;
            reportReconnection(one, other);
        }
    }

    void healAll() {
        for (int site = 0; site < 3; site++) {
            heal(site, (site + 1) % 3);
        }
    }

    void setLoss(double share) {
        loss = share;
    }

    /** The site's connections start afresh at the new rate, and what was queued on them is lost. */
    void throttleTo(int site, long bytesPerMs) {
        for (Link[] from : links) {
            from[site].bytesPerMs = bytesPerMs;
            from[site].bulkFreeAtNs = 0;
            from[site].connection++;
        }
        reportReconnection(site, (site + 1) % 3);
        reportReconnection(site, (site + 2) % 3);
    }

    /** The link slows or recovers, and keeps what is queued on it. */
    void setRate(int from, int to, long bytesPerMs) {
        timeline.trace(from + " -> " + to + " carries " + bytesPerMs + " bytes a ms");
        links[from][to].bytesPerMs = bytesPerMs;
    }

    /** Stands for a fault that no checksum sees, such as bad memory. */
    void corruptTo(int site, UnaryOperator<byte[]> corruption) {
        Arrays.stream(links).forEach(from -> from[site].corruption = corruption);
    }
}
