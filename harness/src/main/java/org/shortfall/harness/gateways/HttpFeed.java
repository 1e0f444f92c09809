package org.shortfall.harness.gateways;

import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.shortfall.client.FeedPublisher;
import org.shortfall.harness.gateways.HttpPoster.Reply;
import org.shortfall.model.Tick;

/**
 * Publishes a feed by HTTP, one message at a time. Like the Java client's publisher, it keeps each instrument's latest tick
 * and sends those that changed, so a slow node gets fewer ticks and holds up nobody.
 */
final class HttpFeed implements FeedPublisher {
    private static final int NEEDS_IMAGE = 409;

    /** A request costs a node far more than a frame of the Java client does, so they are fewer. */
    private static final Duration INTERVAL = Duration.ofMillis(5);

    private final String name;
    private final HttpPoster poster;
    private final Consumer<String> onWrong;
    private volatile Optional<String> problem = Optional.empty();
    private volatile boolean closed;

    // Guarded by this object's lock.
    private final Map<String, Integer> handles = new HashMap<>();
    /** One after another, by handle. Reading each from a string of its own took most of the time, in cache misses. */
    private final WireText names = new WireText(HttpPoster.TIME_PATTERN);

    private final BitSet known = new BitSet();
    private final BitSet changed = new BitSet();
    private int[] nameStarts = {0};
    private long[] prices = {};
    private long[] timesNs = {};
    private long watermarkNs;

    /** A copy of some ticks, so that they are written out with the lock free. */
    private static final class Message {
        final WireText names = new WireText(HttpPoster.TIME_PATTERN);
        int size;
        int[] nameStarts = {0};
        long[] prices = {};
        long[] timesNs = {};
        long watermarkNs;
    }

    HttpFeed(String name, HttpPoster poster, Consumer<String> onWrong) {
        this.name = name;
        this.poster = poster;
        this.onWrong = onWrong;
    }

    HttpFeed start() {
        var _ = Sender.start("http-" + name, this::publishAll);
        return this;
    }

    @Override
    public synchronized int handle(String instrument) {
        int next = handles.size();
        if (next == prices.length) {
            prices = Arrays.copyOf(prices, 2 * next + 1);
            nameStarts = Arrays.copyOf(nameStarts, prices.length + 1);
            timesNs = Arrays.copyOf(timesNs, prices.length);
        }
        return handles.computeIfAbsent(instrument, _ -> {
            nameStarts[next + 1] = names.add(instrument).length();
            return next;
        });
    }

    @Override
    public synchronized void tick(String instrument, long price, long timeNs) {
        put(handle(instrument), price, timeNs);
    }

    @Override
    public void ticks(String[] instruments, long[] newPrices, long[] newTimesNs, int count) {
        ticks(Arrays.stream(instruments, 0, count).mapToInt(this::handle).toArray(), newPrices, newTimesNs, count);
    }

    @Override
    public synchronized void ticks(int[] ticked, long[] newPrices, long[] newTimesNs, int count) {
        for (int row = 0; row < count; row++) {
            put(ticked[row], newPrices[row], newTimesNs[row]);
        }
    }

    private void put(int handle, long price, long timeNs) {
        if (Tick.supersedes(timeNs, price, timesNs[handle], prices[handle])) {
            prices[handle] = price;
            timesNs[handle] = timeNs;
            changed.set(handle);
        }
    }

    @Override
    public synchronized void completeTo(long timeNs) {
        watermarkNs = Math.max(watermarkNs, timeNs);
    }

    @Override
    public Optional<String> problem() {
        return problem;
    }

    /** Over HTTP a bad tick refuses its whole message, which is a {@link #problem}. */
    @Override
    public Optional<String> lastRefusedTick() {
        return Optional.empty();
    }

    /** A run's last ticks come over a second before this, so there is nothing left to send. */
    @Override
    public void close() {
        closed = true;
    }

    private void publishAll() throws InterruptedException {
        WireText body = new WireText(HttpPoster.TIME_PATTERN);
        Message message = new Message();
        boolean image = true;
        try (poster) {
            for (long sequence = 1; !closed; sequence++) {
                long startNs = System.nanoTime();
                take(image, message);
                if (message.watermarkNs > 0) {
                    Reply reply = poster.post(write(message, sequence, image, body));
                    image = reply.status() != HttpPoster.OK;
                    problem = image ? Optional.of(reply.toString()) : Optional.empty();
                    if (image && reply.status() != NEEDS_IMAGE && reply.status() != HttpPoster.TRY_AGAIN) {
                        onWrong.accept("a message of " + name + " was answered " + reply);
                    }
                }
                Duration pause = problem.isPresent() ? Sender.RETRY_PAUSE : INTERVAL;
                Thread.sleep(pause.minusNanos(System.nanoTime() - startNs));
            }
        }
    }

    private synchronized void take(boolean image, Message into) {
        known.or(changed);
        if (into.prices.length < prices.length) {
            into.prices = new long[prices.length];
            into.timesNs = new long[prices.length];
            into.nameStarts = new int[nameStarts.length];
        }
        BitSet sent = image ? known : changed;
        into.names.clear();
        int row = 0;
        for (int handle = sent.nextSetBit(0); handle >= 0; handle = sent.nextSetBit(handle + 1)) {
            into.prices[row] = prices[handle];
            into.timesNs[row] = timesNs[handle];
            into.names.add(names, nameStarts[handle], nameStarts[handle + 1]);
            into.nameStarts[++row] = into.names.length();
        }
        into.size = row;
        into.watermarkNs = watermarkNs;
        changed.clear();
    }

    private WireText write(Message message, long sequence, boolean image, WireText out) {
        out.clear();
        out.add("{\"feed\":\"").add(name).add("\",\"sequence\":").whole(sequence);
        out.add(",\"image\":").add(Boolean.toString(image)).add(",\"time\":\"").time(message.watermarkNs);
        out.add("Z\",\"ticks\":[");
        for (int row = 0; row < message.size; row++) {
            out.add(row == 0 ? "" : ",")
                    .add("{\"instrument\":\"")
                    .add(message.names, message.nameStarts[row], message.nameStarts[row + 1]);
            out.add("\",\"price\":\"").price(message.prices[row]);
            out.add("\",\"time\":\"").time(message.timesNs[row]).add("Z\"}");
        }
        return out.add("]}");
    }
}
