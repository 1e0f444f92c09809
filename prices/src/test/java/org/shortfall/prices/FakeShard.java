package org.shortfall.prices;

import static org.shortfall.prices.Durations.MS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.shortfall.model.Instrument;
import org.shortfall.protocol.Epoch;

/** Three sites, two of them close, under a sequencer that loses part of the uncommitted tail when its leader changes. */
final class FakeShard {
    static final int A = 0;
    static final int B = 1;
    static final int C = 2;

    final Timeline time = new Timeline();
    final SplittableRandom random;
    final List<FakeSite> sites = new ArrayList<>();

    /** Whether some site may still run version 7. */
    boolean isUpgrading;

    final List<Object> journal = new ArrayList<>();
    private final ArrayDeque<Object> uncommitted = new ArrayDeque<>();
    private long term;
    int leader = PriceDesk.NO_LEADER;
    double messageLoss;
    long reorderingNs = MS / 2;
    long relayDelayNs;
    long farOneWayNs = 35 * MS / 2;
    boolean commitsStalled;
    int messagesSent;

    FakeShard(long seed) {
        random = new SplittableRandom(seed);
        for (int number = 0; number < 3; number++) {
            sites.add(new FakeSite(number, this));
        }
        time.every(MS, () -> sites.forEach(site -> site.desk.tick()));
        elect(A, 0);
    }

    FakeSite site(int number) {
        return sites.get(number);
    }

    List<Epoch> epochs() {
        return journal.stream()
                .filter(Epoch.class::isInstance)
                .map(Epoch.class::cast)
                .toList();
    }

    int uncommittedCount() {
        return uncommitted.size();
    }

    void define(int id, Instrument terms, int feed) {
        journal(new FakeSite.Definition(id, terms, feed));
    }

    /** Commits an input at once. */
    void journal(Object input) {
        journal.add(input);
        announceCommit(site(Math.max(A, leader)));
    }

    /** The old leader stops committing now, and hears of its successor late. */
    void elect(int successor, long afterMs) {
        long newTerm = ++term;
        leader = PriceDesk.NO_LEADER;
        for (int kept = random.nextInt(uncommitted.size() + 1); kept > 0; kept--) {
            journal.add(uncommitted.remove());
        }
        uncommitted.clear();
        for (FakeSite site : sites) {
            time.after(afterMs * MS + oneWayNs(site(successor), site), () -> {
                if (term == newTerm && !site.dark) {
                    leader = successor;
                    site.desk.leadership(newTerm, successor);
                }
            });
        }
    }

    void restart(FakeSite site) {
        if (leader == site.number) {
            elect((site.number + 1) % 3, 80);
        }
        site.boot();
        site.desk.leadership(term, leader);
    }

    void propose(FakeSite from, long proposedTerm, Object epoch) {
        if (proposedTerm != term || from.dark) {
            return;
        }
        uncommitted.add(epoch);
        boolean metro = from.number != C && !site(A).dark && !site(B).dark;
        time.after((metro ? 3 : 36) * MS, () -> {
            if (proposedTerm == term && !commitsStalled && !uncommitted.isEmpty()) {
                journal.add(uncommitted.remove());
                announceCommit(from);
            }
        });
    }

    void send(FakeSite from, FakeSite to, byte[] message) {
        messagesSent++;
        if (!from.dark && !to.dark && random.nextDouble() >= messageLoss) {
            time.after(
                    oneWayNs(from, to) + delayOf(message) + random.nextLong(reorderingNs),
                    () -> to.desk.fromPeer(from.number, message));
        }
    }

    private long delayOf(byte[] message) {
        return relayDelayNs > 0
                        && PeerMessage.decode(message) instanceof PeerMessage.Placed placed
                        && placed.relay() instanceof PeerMessage.Relay
                ? relayDelayNs
                : 0;
    }

    private void announceCommit(FakeSite from) {
        int length = journal.size();
        for (FakeSite site : sites) {
            time.after(oneWayNs(from, site) + site.applyLagNs, () -> site.applyUpTo(site.dark ? 0 : length));
        }
    }

    private long oneWayNs(FakeSite from, FakeSite to) {
        if (from.number == to.number) {
            return 0;
        }
        return from.number == C || to.number == C ? farOneWayNs : MS;
    }
}
