package org.shortfall.cli;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.shortfall.client.FeedPublisher;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.StreamEvent;
import org.shortfall.fix.Stalls;
import org.shortfall.model.Account;
import org.shortfall.model.Answer;
import org.shortfall.model.Clock;
import org.shortfall.model.Decimals;
import org.shortfall.model.Fill;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.Outcome;

/** One site's users: a feed, a subscriber, and a trader who buys one share at a time and reads after each. */
final class LightLoad implements AutoCloseable {
    private static final long PRICE = 10 * Decimals.ONE;
    private static final long PAUSE_NS = 10_000_000;

    /** A stall can cost an election, and leaves queues to drain. */
    private static final Duration RECOVERY = Duration.ofSeconds(1);

    /** Whatever a user should not have seen, since {@link #watch}. */
    final Queue<String> complaints = new ConcurrentLinkedQueue<>();

    final AtomicLong fills = new AtomicLong();
    final AtomicLong freshAnswers = new AtomicLong();
    final AtomicInteger oldestAgeMs = new AtomicInteger();
    final AtomicInteger staleAfterStalls = new AtomicInteger();

    private final String site;
    private final ShortfallClient client;
    private final Stalls stalls;
    private final List<Thread> threads;
    private volatile long troubleAtNs = System.nanoTime();
    private volatile boolean watching;
    private volatile boolean stopped;

    LightLoad(String site, ShortfallClient client, Stalls stalls) {
        this.stalls = stalls;
        this.site = site;
        this.client = client;
        client.submitAll(List.of(Instrument.stock("ACME", PRICE), new Account(site, Method.RULES, BigDecimal.ZERO)))
                .join();
        FeedPublisher feed = client.feed(Instrument.MAIN_FEED);
        client.subscribe(this::onEvent);
        threads = List.of(repeat(() -> publish(feed)), repeat(this::trade));
    }

    /** Since the last stale answer that no stall explains. A new cluster has some, until its feeds have started. */
    long calmForNs() {
        return freshAnswers.get() > 0 ? System.nanoTime() - troubleAtNs : 0;
    }

    void watch() {
        oldestAgeMs.set(0);
        staleAfterStalls.set(0);
        watching = true;
    }

    private static void publish(FeedPublisher feed) {
        long nowNs = Clock.SYSTEM.wallNs();
        feed.tick("ACME", PRICE, nowNs);
        feed.completeTo(nowNs);
    }

    private void trade() {
        Fill fill = new Fill(site, fills.incrementAndGet(), site, "", "ACME", 1, PRICE, Clock.SYSTEM.wallNs());
        var ack = client.submitAndRead(fill).join();
        if (ack.outcome() != Outcome.SAVED && ack.outcome() != Outcome.DUPLICATE) {
            complaints.add(site + ": " + ack);
        }
        check(ack.answer());
        check(client.read(site).join().orElseThrow());
    }

    /** A share of 10 needs a quarter of that, so the requirement counts the fills. */
    private void check(Answer answer) {
        if (answer.margin().requirement().compareTo(BigDecimal.valueOf(25 * fills.get(), 1)) != 0) {
            complaints.add(site + ": after " + fills + " fills, " + answer);
        }
        checkAge(answer.stale(), answer.priceAgeMs(), answer);
    }

    private void onEvent(StreamEvent event) {
        switch (event) {
            case StreamEvent.Heartbeat beat -> checkAge(beat.stale(), beat.priceAgeMs(), beat);
            case StreamEvent.Gap _, StreamEvent.Ended _ -> complain(event);
            default -> {}
        }
    }

    private void checkAge(boolean stale, int ageMs, Object seen) {
        oldestAgeMs.accumulateAndGet(ageMs, Math::max);
        if (!stale) {
            freshAnswers.incrementAndGet();
        } else if (stalls.lostSince(System.nanoTime() - RECOVERY.toNanos()).isZero()) {
            complain(seen);
        } else {
            staleAfterStalls.incrementAndGet();
        }
    }

    private void complain(Object seen) {
        troubleAtNs = System.nanoTime();
        if (watching) {
            complaints.add(site + " at " + Instant.now() + ": " + seen);
        }
    }

    private Thread repeat(Runnable step) {
        return Thread.ofPlatform()
                .uncaughtExceptionHandler((_, failure) -> complaints.add(site + ": " + failure))
                .start(() -> {
                    while (!stopped) {
                        step.run();
                        LockSupport.parkNanos(PAUSE_NS);
                    }
                });
    }

    @Override
    public void close() throws InterruptedException {
        watching = false;
        stopped = true;
        for (Thread thread : threads) {
            thread.join();
        }
        client.close();
    }
}
