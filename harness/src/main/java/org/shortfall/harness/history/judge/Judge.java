package org.shortfall.harness.history.judge;

import static org.shortfall.harness.history.judge.TickScript.MS;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.shortfall.client.Ack;
import org.shortfall.model.Answer;
import org.shortfall.model.Limits;
import org.shortfall.model.Reason;

/**
 * Holds each acknowledgement and answer to the promises as it arrives, knowing only what was sent. Any thread may call
 * it. Each {@code where} says who heard the thing, for the evidence.
 */
public final class Judge {
    /** What a read must not be older than. */
    public record Floor(long position, int fills) {
        public static final Floor NONE = new Floor(0, 0);
    }

    /**
     * A fill on its way.
     *
     * @param owed it had been acknowledged before
     * @param leastPosition the newest that any client had been told of, which its token must cover
     */
    public record Sending(ProbeFill fill, boolean owed, long leastPosition) {}

    /** An age may be out by a clock error that nodes can't see: half the far round trip. */
    private static final long UNSEEN_CLOCK_ERROR_MS = 20;

    private final ProbeBook book;
    private final Violations findings;
    private final WithheldTicks withheld = new WithheldTicks();
    private final DoubtJudge doubts;
    private final List<AccountHistory> accounts;
    private final List<ShardHistory> shards;
    private final long[] sentUpToNs = new long[TickScript.FEEDS];

    public Judge(ProbeBook book, Violations findings) {
        this.book = book;
        this.findings = findings;
        doubts = new DoubtJudge(findings);
        accounts = book.all().stream()
                .map(probe -> new AccountHistory(probe, findings))
                .toList();
        shards = Stream.generate(() -> new ShardHistory(findings))
                .limit(book.shardCount())
                .toList();
    }

    public ProbeBook book() {
        return book;
    }

    public Violations findings() {
        return findings;
    }

    public DoubtJudge doubts() {
        return doubts;
    }

    public synchronized int sent(Probe probe) {
        return historyOf(probe).sent();
    }

    /** All that any client has been told so far, which a read with no token must include. */
    public synchronized Floor everythingKnown(Probe probe) {
        return new Floor(shardOf(probe).newestPosition(), historyOf(probe).acknowledged());
    }

    /** Call it before the message leaves. */
    public synchronized void onFeedSent(int feed, long watermarkNs) {
        sentUpToNs[feed] = Math.max(sentUpToNs[feed], watermarkNs);
    }

    /** Call before sending a watermark that claims the tick. */
    public synchronized void onTickWithheld(int share, long tick) {
        withheld.onWithheld(share, tick);
    }

    /** Every node of the site has accepted a quiet share's tick. */
    public synchronized void onTickTaken(int share, long tick, int site, long nowNs) {
        withheld.onTaken(share, tick, site, nowNs);
    }

    /** Call it before the fill leaves. */
    public synchronized Sending onSent(ProbeFill fill) {
        AccountHistory history = historyOf(fill.probe());
        long newestPosition = shardOf(fill.probe()).newestPosition();
        history.onSent(fill);
        return new Sending(fill, (history.acknowledged() & fill.bit()) != 0, newestPosition);
    }

    public synchronized void onAcknowledged(Sending sending, Ack ack, String where) {
        Probe probe = sending.fill().probe();
        long position = ack.token().position(probe.shard());
        findings.count("fills answered " + ack.outcome().name().toLowerCase(Locale.ROOT));
        findings.require(
                position >= sending.leastPosition(),
                Promise.ORDERED,
                () -> sending.fill() + " was answered " + ack.outcome() + where + " with a token of position "
                        + position + ", after " + sending.leastPosition() + " had been seen");
        historyOf(probe).onAcknowledged(sending.fill(), ack.outcome(), position, sending.owed(), where);
        shardOf(probe).onPosition(position);
    }

    /** The answer's age must have been true at {@code freshAtNs}. */
    public synchronized Reading onAnswer(Probe probe, Answer answer, Floor floor, long freshAtNs, String where) {
        Reading reading = Reading.of(probe, answer);
        findings.count(answer.stale() ? "answers marked stale" : "answers marked fresh");
        findings.require(
                reading.tag().position() >= floor.position() && reading.holds(floor.fills()),
                Promise.ORDERED,
                () -> probe.name() + " " + reading + where + " is older than " + floor);
        checkValue(probe, answer, reading, where);
        checkAge(probe, answer, reading, freshAtNs, where);
        checkReasons(probe, answer, where);
        historyOf(probe).onReading(reading, where);
        shardOf(probe).onReading(probe, reading, where);
        return reading;
    }

    /** A fresh heartbeat vouches for every feed. */
    synchronized void onFreshHeartbeat(long freshAtNs, String where) {
        long ageNs = freshAtNs - Arrays.stream(sentUpToNs).min().orElseThrow();
        findings.require(
                ageNs <= Limits.FRESH_MS * MS,
                Promise.FRESH,
                () -> "a heartbeat was fresh" + where + " with a feed silent for " + ageNs / MS + " ms");
    }

    /** A subscriber was led to think that the probe stayed as it was from one epoch until another. */
    synchronized void onUnchanged(Probe probe, boolean inShortfall, long fromEpoch, long toEpoch, String where) {
        shardOf(probe).ticks(probe.share(), fromEpoch, toEpoch).entrySet().stream()
                .filter(seen -> book.market().isHigh(probe.share(), seen.getValue()) == inShortfall)
                .findFirst()
                .ifPresent(seen -> findings.add(
                        Promise.STREAM,
                        probe.name() + " had crossed by epoch " + seen.getKey() + ", but nothing was said from epoch "
                                + fromEpoch + " until " + toEpoch + where));
    }

    private void checkValue(Probe probe, Answer answer, Reading reading, String where) {
        boolean wasSent =
                TickScript.publishedNs(probe.share(), reading.tick()) <= sentUpToNs[TickScript.feedOf(probe.share())];
        boolean isRight = answer.account().equals(probe.name())
                && answer.tag().shard() == probe.shard()
                && (reading.surplus() || reading.gives(answer.margin(), probe, book.market()));
        findings.require(
                wasSent && isRight,
                Promise.EXACT,
                () -> "no fills and tick that were sent to " + probe.name() + " give " + answer + where);
    }

    private void checkAge(Probe probe, Answer answer, Reading reading, long freshAtNs, String where) {
        long missedAgeMs = (freshAtNs
                        - TickScript.publishedNs(
                                probe.share(), withheld.firstOwedAfter(probe.share(), reading.tick(), freshAtNs)))
                / MS;
        long boundMs = Math.min(Limits.FRESH_MS, answer.priceAgeMs() + UNSEEN_CLOCK_ERROR_MS);
        findings.require(
                answer.stale() || (answer.priceAgeMs() <= Limits.FRESH_MS && missedAgeMs <= boundMs),
                Promise.FRESH,
                () -> answer + where + " lacks a tick of share " + probe.share() + " that is " + missedAgeMs
                        + " ms old");
    }

    /** A probe may be flagged only for its own conflicts, its own feeds and its node's trouble. */
    private void checkReasons(Probe probe, Answer answer, String where) {
        DoubtJudge.requireReasons(answer, findings, where);
        List<String> feeds = List.of(
                TickScript.feedName(TickScript.feedOf(probe.share())), TickScript.feedName(TickScript.STEADY_FEED));
        List<String> holdings = List.of(
                book.market().shareName(probe.share()), book.market().tally().instrument());
        for (Reason reason : answer.reasons()) {
            boolean concernsIt = switch (reason.cause()) {
                case CONFLICT -> true;
                case LATE_FEED -> feeds.contains(reason.feed());
                case LATE_TICK, NEVER_PRICED -> holdings.contains(reason.instrument());
                default -> DoubtJudge.OF_NO_ACCOUNT.contains(reason.cause());
            };
            findings.require(
                    concernsIt, Promise.HONEST, () -> probe.name() + " is flagged for another's " + reason + where);
        }
    }

    private AccountHistory historyOf(Probe probe) {
        return accounts.get(probe.number());
    }

    private ShardHistory shardOf(Probe probe) {
        return shards.get(probe.shard() - 1);
    }
}
