package org.shortfall.prices;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.shortfall.model.Clock;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.FeedMessage;

/**
 * Failovers between two desks of its own, in made-up time. A follower runs none of the leader's code, and a first epoch
 * that is cut before that code is compiled comes late enough to turn answers stale.
 */
public final class Rehearsal implements Clock {
    private static final int TERMS = 30;
    private static final int TERM_MS = 100;
    private static final int ELECTION_MS = 60;
    private static final int INSTRUMENTS = 20_000;
    private static final int FEEDS = 4;
    private static final int TICKS_IN_MESSAGE = 200;
    private static final long START_WALL_NS = 1_800_000_000 * Durations.SECOND;

    private final RandomGenerator random;
    private final Queue<Runnable> mail = new ArrayDeque<>();
    private final List<PriceDesk> desks;
    private long elapsedMs;
    private long epochs;

    private Rehearsal(RandomGenerator random) {
        this.random = random;
        desks = List.of(desk(0), desk(1));
    }

    /** Takes about half a second, and returns the age of the prices that it ends with, in milliseconds. */
    public static int run(RandomGenerator random) {
        return new Rehearsal(random).play();
    }

    private int play() {
        for (int id = 0; id < INSTRUMENTS; id++) {
            for (PriceDesk desk : desks) {
                desk.listed(id, stock(id), id % FEEDS, Decimals.ONE, -1);
            }
        }
        for (int term = 1; term <= TERMS; term++) {
            pass(term - 1, PriceDesk.NO_LEADER, ELECTION_MS);
            pass(term, term % desks.size(), TERM_MS);
        }
        return desks.getFirst().freshness().ageMs(epochs, (1L << FEEDS) - 1);
    }

    private void pass(long term, int leader, int lengthMs) {
        desks.forEach(desk -> desk.leadership(term, leader));
        for (int ms = 0; ms < lengthMs; ms++) {
            elapsedMs++;
            for (int feed = 0; feed < FEEDS; feed++) {
                FeedMessage message = message(feed);
                desks.forEach(desk -> desk.publish(message, _ -> {}));
            }
            desks.forEach(PriceDesk::tick);
            while (!mail.isEmpty()) {
                mail.remove().run();
            }
        }
    }

    private FeedMessage message(int feed) {
        int[] ids = IntStream.range(0, TICKS_IN_MESSAGE)
                .map(_ -> random.nextInt(INSTRUMENTS / FEEDS) * FEEDS + feed)
                .toArray();
        long[] prices = random.longs(ids.length, 9_900, 10_100)
                .map(cents -> cents * Decimals.ONE / 100)
                .toArray();
        long[] timesNs =
                random.longs(ids.length, wallNs() - Durations.MS, wallNs()).toArray();
        FeedMessage.Ticks ticks = new FeedMessage.Ticks(ids, List.of(), prices, timesNs);
        return FeedMessage.whole(feedName(feed), elapsedMs, elapsedMs == 1, wallNs() - 1, ticks);
    }

    private static Instrument stock(int id) {
        Instrument usual = Instrument.stock("S" + id, Decimals.ONE);
        return new Instrument(
                usual.instrument(),
                usual.kind(),
                usual.price(),
                usual.multiplier(),
                null,
                0,
                null,
                0,
                usual.rates(),
                usual.liquidQuantity(),
                usual.currency(),
                feedName(id % FEEDS));
    }

    private static String feedName(int feed) {
        return "feed-" + feed;
    }

    private PriceDesk desk(int self) {
        PriceDesk.Output output = new PriceDesk.Output() {
            @Override
            public void propose(long term, Epoch epoch) {
                byte[] body = epoch.encode();
                mail.add(() -> commit((Epoch) Body.decode(body)));
            }

            @Override
            public void send(int peer, byte[] message) {
                mail.add(() -> desks.get(peer).fromPeer(self, message));
            }
        };
        return new PriceDesk(new PriceDesk.Options(self, 2, self + 1L), Runnable::run, this, () -> 0, output);
    }

    private void commit(Epoch epoch) {
        epochs++;
        desks.forEach(desk -> desk.committed(epochs, epoch));
    }

    @Override
    public long monotonicNs() {
        return elapsedMs * Durations.MS;
    }

    @Override
    public long wallNs() {
        return START_WALL_NS + monotonicNs();
    }
}
