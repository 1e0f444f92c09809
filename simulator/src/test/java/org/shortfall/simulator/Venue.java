package org.shortfall.simulator;

import static org.shortfall.simulator.Timeline.MS;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.shortfall.model.Decimals;
import org.shortfall.model.Outcome;
import org.shortfall.protocol.InputBatch;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.NameIds;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.protocol.service.Reply;

/** Sends fills in bulk over one connection. Each purchase is sold again at its price, so no answer changes. */
final class Venue {
    static final int ROWS = 200;
    private static final int MOST_IN_FLIGHT = 200;

    final Map<Outcome, Integer> outcomes = new EnumMap<>(Outcome.class);
    long longestWaitNs;

    private final int number;
    private final Machine site;
    private final Timeline timeline;
    private Map<Integer, Long> batchTimesNs = new HashMap<>();
    private long ageNs;
    private boolean namesBatches;
    private boolean datesWhenDue;
    private boolean mayFail;
    private boolean disconnected;
    private int due;
    private int sent;
    private int answered;

    /** Venues with one number send the same figures, but each dates them as it sends them. */
    Venue(int number, Machine site, Timeline timeline) {
        this.number = number;
        this.site = site;
        this.timeline = timeline;
    }

    Venue lateBy(long ms) {
        ageNs = ms * MS;
        return this;
    }

    /** Its fills then show how long they waited in its own queue. */
    Venue datingFillsWhenDue() {
        datesWhenDue = true;
        return this;
    }

    /** Numbers its batches from 1, so every such venue uses the same ids. */
    Venue namingBatches() {
        namesBatches = true;
        return this;
    }

    /** Sends this venue's fills again at the given site, with the times that they had. */
    Venue againAt(Machine other) {
        Venue again = new Venue(number, other, timeline);
        again.ageNs = ageNs;
        again.namesBatches = namesBatches;
        again.batchTimesNs = batchTimesNs;
        return again;
    }

    /** At this rate from now on, as far as its bound on batches in flight allows. */
    Venue send(int fills, int fillsPerMs) {
        for (long batch = 0; batch < fills / ROWS; batch++) {
            timeline.after(batch * ROWS * MS / fillsPerMs, () -> {
                if (datesWhenDue) {
                    batchTimesNs.put(due, Timeline.START_WALL_NS + timeline.nowNs() - ageNs);
                }
                due++;
                sendDue();
            });
        }
        return this;
    }

    /** A batch may then fail, and is not sent again. */
    void mayFail() {
        mayFail = true;
    }

    void disconnect() {
        disconnected = true;
    }

    int answeredFills() {
        return answered * ROWS;
    }

    private void sendDue() {
        while (sent < due && sent - answered < MOST_IN_FLIGHT) {
            int batch = sent++;
            long sentAtNs = timeline.nowNs();
            Reply<Receipt> reply = new Reply<>() {
                @Override
                public void succeed(Receipt receipt) {
                    accept(receipt, sentAtNs);
                }

                @Override
                public void fail(Failure failure) {
                    if (!mayFail) {
                        throw new AssertionError(failure);
                    }
                }

                @Override
                public boolean isWithdrawn() {
                    return disconnected;
                }
            };
            site.call(service -> service.submit(
                    fills(batch, service.names()),
                    number,
                    namesBatches ? 1 + batch : InputBatch.NO_BATCH,
                    true,
                    false,
                    reply));
        }
    }

    private void accept(Receipt receipt, long sentAtNs) {
        answered++;
        longestWaitNs = Math.max(longestWaitNs, timeline.nowNs() - sentAtNs);
        for (Outcome outcome : receipt.outcomes()) {
            outcomes.merge(outcome, 1, Integer::sum);
        }
        sendDue();
    }

    private Postings fills(int batch, NameIds names) {
        SplittableRandom random = new SplittableRandom(batch);
        long batchTimeNs = batchTimesNs.computeIfAbsent(batch, _ -> Timeline.START_WALL_NS + timeline.nowNs() - ageNs);
        Postings fills = new Postings(Postings.Type.FILLS, ROWS);
        int source = Trader.ref(fills, names, NameSpace.SOURCE, "bulk-" + number);
        int account = Trader.ref(fills, names, NameSpace.ACCOUNT, Firm.account(0));
        int book = Trader.ref(fills, names, NameSpace.BOOK, "");
        int instrument = Trader.ref(fills, names, NameSpace.INSTRUMENT, Firm.TALLY);
        for (int row = 0; row < ROWS; row += 2) {
            // A fill takes ten bytes, as a real one does. Its price is near the mark, since raising doubts would take
            // most of a test's time.
            long quantity = random.nextLong(1, 1_000_000_000);
            long price = Decimals.ONE + random.nextLong(Decimals.ONE);
            for (int side = 0; side < 2; side++) {
                long timeNs = batchTimeNs - random.nextLong(MS);
                long signed = side == 0 ? quantity : -quantity;
                fills.addFill(
                        source, (long) batch * ROWS + row + side, account, book, instrument, signed, price, timeNs);
            }
        }
        return fills;
    }
}
