package org.shortfall.client;

import java.util.List;
import java.util.Optional;
import org.shortfall.model.Clock;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Times;

/** Takes a feed's ticks on its callers' threads, and has the loop pass on what changed at most once an interval. */
final class Feed implements FeedPublisher, Dispatcher.Standing {

    private final Context context;
    private final Dispatcher dispatcher;
    private final Inbox inbox;
    private final FlushPace pace;
    private final Clock sourceClock;
    private final TickTable table = new TickTable();
    private final TickParts parts;
    private final List<FeedTarget> targets;

    // Guarded by the table's lock.
    private boolean flushDue;
    private boolean closed;

    Feed(Context context, Dispatcher dispatcher, Inbox inbox, String name, long flushIntervalNs, Clock sourceClock) {
        this.sourceClock = sourceClock;
        this.context = context;
        this.dispatcher = dispatcher;
        this.inbox = inbox;
        pace = new FlushPace(flushIntervalNs, System.nanoTime());
        parts = new TickParts(table, context.dictionary());
        targets = dispatcher.routers().stream()
                .map(router -> new FeedTarget(name, parts, router))
                .toList();
    }

    @Override
    public void tick(String instrument, long price, long timeNs) {
        Limits.price("price", price);
        synchronized (table) {
            admit("a tick's time", timeNs);
            table.put(instrument, price, timeNs);
        }
    }

    @Override
    public void ticks(String[] instruments, long[] prices, long[] timesNs, int count) {
        synchronized (table) {
            admit(instruments.length, prices, timesNs, count);
            table.putAll(instruments, prices, timesNs, count);
        }
    }

    @Override
    public int handle(String instrument) {
        synchronized (table) {
            return table.slotOf(instrument);
        }
    }

    @Override
    public void ticks(int[] handles, long[] prices, long[] timesNs, int count) {
        synchronized (table) {
            admit(handles.length, prices, timesNs, count);
            table.putAll(handles, prices, timesNs, count);
        }
    }

    @Override
    public void completeTo(long watermarkNs) {
        synchronized (table) {
            admit("a feed's time", watermarkNs);
            table.completeTo(watermarkNs);
        }
    }

    @Override
    public Optional<String> problem() {
        return targets.stream().flatMap(target -> target.problem().stream()).findFirst();
    }

    @Override
    public Optional<String> lastRefusedTick() {
        return targets.stream()
                .flatMap(target -> target.lastRefusedTick().stream())
                .findFirst();
    }

    @Override
    public void close() {
        inbox.offer(this::onClientClosed);
    }

    @Override
    public void tick(long nowNs) {
        targets.forEach(FeedTarget::send);
    }

    @Override
    public void onClientClosed() {
        flush();
        synchronized (table) {
            closed = true;
        }
        targets.forEach(FeedTarget::stop);
        dispatcher.remove(this);
    }

    private void admit(int instruments, long[] prices, long[] timesNs, int count) {
        Limits.whole("the number of ticks", count, 0, Math.min(instruments, Math.min(prices.length, timesNs.length)));
        for (int row = 0; row < count; row++) {
            Limits.price("price", prices[row]);
            admit("a tick's time", timesNs[row]);
        }
    }

    private void admit(String what, long timeNs) {
        if (closed) {
            throw ShortfallException.unavailable("the feed's publisher is closed");
        }
        if (Limits.whole(what, timeNs, 0, Long.MAX_VALUE) > table.latestAllowedNs() || !flushDue) {
            // Apply the same limit as a node does. A tick from the future that was kept here would supersede all the
            // instrument's later ticks.
            table.allowUpTo(sourceClock.wallNs() + context.cluster().feedClockErrorNs());
        }
        if (timeNs > table.latestAllowedNs()) {
            throw new InvalidInputException(what + " " + Times.toInstant(timeNs) + " is in the future");
        }
        if (!flushDue) {
            flushDue = true;
            context.loop().after(pace.untilFlushNs(System.nanoTime()), this::flush);
        }
    }

    private void flush() {
        int[] changed;
        long watermarkNs;
        synchronized (table) {
            flushDue = false;
            changed = table.takeChanged();
            watermarkNs = table.watermarkNs();
            pace.flushed((long) changed.length * targets.size(), table.size(), System.nanoTime());
        }
        targets.forEach(target -> target.owe(changed, watermarkNs));
        parts.forget();
        targets.forEach(FeedTarget::send);
    }
}
