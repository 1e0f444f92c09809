package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import org.shortfall.model.Answer;
import org.shortfall.model.Clock;
import org.shortfall.model.Instrument;
import org.shortfall.model.PriceStatus;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedOutcome;
import org.shortfall.protocol.Marks;

/** A real desk, with a clock that can be stepped and a ledger that keeps only marks. */
final class FakeSite implements Clock, PriceDesk.Output {
    record Definition(int id, Instrument terms, int feed) {}

    record Name(int spelling, String name, int id) {}

    record Mark(long price, long timeNs) {}

    record Dividend(int id, long amount, long exTimeNs) {}

    final int number;
    final Map<Integer, Mark> marks = new HashMap<>();
    final Map<Integer, Integer> feedOf = new HashMap<>();
    private final Map<Integer, Instrument> termsOf = new HashMap<>();
    private final Map<Integer, Dividend> dividends = new HashMap<>();
    final BitSet unmentioned = new BitSet();
    private final BitSet disputed = new BitSet();
    final Set<Integer> late = new HashSet<>();
    long flagsRaised;
    long clockReads;
    private final FakeShard shard;
    private long monotonicOriginNs;
    PriceDesk desk;
    Executor deskThread = Runnable::run;
    long wallErrorNs;
    long applyLagNs;
    boolean outOfTouch;
    boolean dark;
    int unsweptEpochs;
    long epochWorkNs;
    int applied;
    long epoch;

    FakeSite(int number, FakeShard shard) {
        this.number = number;
        this.shard = shard;
        boot();
    }

    /** A new process, which replays the journal from its start. */
    void boot() {
        monotonicOriginNs = shard.random.nextLong(1L << 61);
        marks.clear();
        feedOf.clear();
        dividends.clear();
        unmentioned.clear();
        disputed.clear();
        late.clear();
        applied = 0;
        epoch = 0;
        desk = new PriceDesk(
                new PriceDesk.Options(number, 3, shard.random.nextLong()),
                task -> deskThread.execute(task),
                this,
                () -> unsweptEpochs,
                this);
    }

    @Override
    public long monotonicNs() {
        clockReads++;
        return shard.time.nowNs - monotonicOriginNs;
    }

    @Override
    public long wallNs() {
        return shard.time.nowNs + wallErrorNs;
    }

    @Override
    public void propose(long term, Epoch proposed) {
        shard.propose(this, term, Body.decode(proposed.encode()));
    }

    @Override
    public void send(int peer, byte[] message) {
        if (shard.isUpgrading && message[0] >= PeerMessage.PLACED) {
            throw new AssertionError("a node of version 7 can't read " + PeerMessage.decode(message));
        }
        shard.send(this, shard.site(peer), message);
    }

    @Override
    public boolean peersReadVersion8() {
        return !shard.isUpgrading;
    }

    @Override
    public boolean isOutOfTouch() {
        return outOfTouch;
    }

    @Override
    public void lateTicksBegan(int[] instruments) {
        flagsRaised += instruments.length;
        for (int id : instruments) {
            assertThat(late.add(id)).isTrue();
        }
    }

    @Override
    public void lateTicksEnded(int[] instruments) {
        for (int id : instruments) {
            assertThat(late.remove(id)).isTrue();
        }
    }

    /** What a holder of this instrument alone is told. */
    int holdersAgeMs(int id) {
        int lateMs = late.contains(id) ? desk.freshness().lateTickAgeMs(epoch, id, monotonicNs()) : 0;
        return unmentioned.get(id)
                ? Answer.UNKNOWN_AGE
                : Math.max(desk.freshness().ageMs(epoch, 1L << feedOf.get(id), monotonicNs() + 1), lateMs);
    }

    FeedOutcome publish(FeedMessage message) {
        List<FeedOutcome> outcome = new ArrayList<>();
        desk.publish(message, outcome::add);
        return outcome.getFirst();
    }

    PriceStatus status() {
        List<PriceStatus> status = new ArrayList<>();
        desk.status(status::add);
        return status.getFirst();
    }

    int ageMs(int feed) {
        return desk.freshness().ageMs(epoch, 1L << feed);
    }

    void applyUpTo(int length) {
        while (applied < length) {
            switch (shard.journal.get(applied++)) {
                case Epoch next -> apply(next);
                case Definition(int id, Instrument terms, int feed) -> {
                    Mark mark = marks.getOrDefault(id, new Mark(terms.price(), Long.MIN_VALUE));
                    marks.put(id, mark);
                    termsOf.put(id, terms);
                    if (!Objects.equals(feedOf.put(id, feed), feed)) {
                        unmentioned.set(id, !terms.feed().equals(Instrument.MANUAL_FEED));
                        disputed.clear(id);
                    }
                    desk.listed(id, terms, feed, mark.price, mark.timeNs);
                    tellUnmentioned();
                    desk.inputsJournaled();
                }
                case Name(int spelling, String name, int id) -> desk.named(spelling, name, id);
                case Dividend dividend -> {
                    dividends.put(dividend.id, dividend);
                    lower(dividend.id);
                }
                default -> desk.inputsJournaled();
            }
        }
    }

    /** As the ledger does, which dates a lowered price a nanosecond later. */
    private void lower(int id) {
        Dividend dividend = dividends.get(id);
        Mark quote = marks.get(id);
        if (dividend != null && quote.timeNs >= 0 && quote.timeNs < dividend.exTimeNs) {
            marks.put(id, new Mark(quote.price - dividend.amount, quote.timeNs + 1));
            desk.listed(id, termsOf.get(id), feedOf.get(id), quote.price - dividend.amount, quote.timeNs + 1);
            desk.wentEx(id, quote.price);
        }
    }

    private void tellUnmentioned() {
        disputed.and(unmentioned);
        desk.unmentioned((BitSet) unmentioned.clone(), (BitSet) disputed.clone(), new BitSet());
    }

    private void apply(Epoch next) {
        if (next.undateAfterNs() != Epoch.KEEP_DATES) {
            marks.replaceAll((id, mark) -> mark.timeNs > next.undateAfterNs() ? new Mark(mark.price, 0) : mark);
        }
        Marks changed = next.marks();
        int disputedBefore = disputed.cardinality();
        for (int row = 0; row < changed.size(); row++) {
            Mark old = marks.get(changed.instrument(row));
            if (Tick.supersedes(changed.timeNs(row), changed.price(row), old.timeNs, old.price)) {
                marks.put(changed.instrument(row), new Mark(changed.price(row), changed.timeNs(row)));
                disputed.clear(changed.instrument(row));
                lower(changed.instrument(row));
            }
        }
        Marks doubts = next.doubts();
        for (int row = 0; row < doubts.size(); row++) {
            if (marks.get(doubts.instrument(row)).equals(new Mark(doubts.price(row), doubts.timeNs(row)))) {
                disputed.set(doubts.instrument(row));
            }
        }
        if (!next.mentions().isEmpty() || !next.drops().isEmpty() || disputedBefore + disputed.cardinality() > 0) {
            next.drops().forEach(each -> each.instruments().forEach(unmentioned::set));
            next.mentions().forEach(each -> each.instruments().forEach(unmentioned::clear));
            unmentioned.or(disputed);
            tellUnmentioned();
        }
        desk.committed(++epoch, next);
        desk.epochTook(epochWorkNs);
    }
}
