package org.shortfall.ledger.state;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.actions.Payouts;
import org.shortfall.ledger.actions.Ratio;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.identity.Sight;
import org.shortfall.ledger.state.CutOffs.Closed;
import org.shortfall.margin.Terms;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;
import org.shortfall.model.Times;
import org.shortfall.model.Validator;
import org.shortfall.model.Version;
import org.shortfall.protocol.Original;

/**
 * Takes splits, and makes each take effect at the first sign that its time has come. Ticks and fills count by their
 * own times, so the result does not depend on which position that is.
 */
public final class Splits {
    /** A fill may be dated this far past the shard's time and still show that a split's time has come. */
    private static final long CLOCK_LEAD_NS = 1_000_000_000L;

    private static final int FINGERPRINT = 0;

    private final Sections state;
    private final InstrumentTable instruments;
    private final Adjustments adjustments;
    private final SplitCalendar calendar;
    private final Effects effects;

    Splits(Sections state, Effects effects) {
        this.state = state;
        instruments = state.instruments;
        adjustments = state.adjustments;
        calendar = state.calendar;
        this.effects = effects;
    }

    Verdict take(Split split) {
        Split earlier = calendar.find(split);
        if (state.carriage.isTaking()) {
            return takeCarried(split, earlier);
        }
        if (earlier != null) {
            return split.repeats(earlier) ? Verdict.DUPLICATE : Verdict.CONFLICT;
        }
        int source = state.names.sources().intern(split.source());
        if (state.identities.isClosed(source)) {
            return Verdict.closed(split.source());
        } else if (state.identities.isTaken(source, split.sequence())) {
            // No split has this number, so a fill or a cash movement has.
            return Verdict.CONFLICT;
        }
        int stock = state.names.instruments().id(split.instrument());
        String refusal = refusal(split, stock);
        if (refusal != null) {
            return Verdict.refused(refusal);
        }
        state.identities.save(source, split.sequence(), FINGERPRINT, Original.NO_TIME);
        schedule(split, stock);
        return Verdict.SAVED;
    }

    /** Nothing of this shard's own stops a split that the deciding shard has accepted. */
    private Verdict takeCarried(Split split, @Nullable Split earlier) {
        int stock = state.names.instruments().id(split.instrument());
        String refusal = refusalOfStock(split.instrument(), stock);
        if (refusal != null) {
            return Verdict.refused(refusal);
        } else if (earlier != null && !split.repeats(earlier)) {
            return Verdict.CONFLICT;
        }
        state.splitAgreement.onCarried(split);
        if (earlier != null) {
            reach(stock, split.isImmediate() ? earlier.effectiveNs() : 0);
            return Verdict.DUPLICATE;
        }
        int source = state.names.sources().intern(split.source());
        if (state.identities.judge(source, split.sequence(), FINGERPRINT) == Sight.NEW) {
            state.identities.save(source, split.sequence(), FINGERPRINT, Original.NO_TIME);
        }
        // A split can't be inserted before one that has already taken effect. If a later split has, this one takes
        // effect just after it, and the stock is doubted.
        long latestNs = calendar.of(stock).inEffect().stream()
                .mapToLong(Split::effectiveNs)
                .max()
                .orElse(0);
        if (latestNs > split.effectiveNs()) {
            doubt(stock, Phrase.of(Wording.LATER_SPLIT_FIRST));
            schedule(split.timed(latestNs, latestNs), stock);
        } else {
            schedule(split, stock);
        }
        return Verdict.SAVED;
    }

    private void schedule(Split split, int stock) {
        family(stock).stream().forEach(id -> {
            long forgottenNs = state.recentFills.forgottenUntilNs(id);
            if (forgottenNs >= split.effectiveNs()) {
                doubt(
                        id,
                        Phrase.of(
                                Wording.FILLS_IN_OLD_SHARES,
                                Times.toInstant(split.effectiveNs()),
                                Times.toInstant(forgottenNs)));
            }
        });
        calendar.add(split);
        reach(stock, Math.max(calendar.nowNs(), split.sentNs()));
        if (family(stock).stream().anyMatch(id -> instruments.latestTick(id).timeNs() >= split.effectiveNs())) {
            reach(stock, split.effectiveNs());
        }
    }

    private void doubt(int instrument, Phrase why) {
        state.doubts.raiseOnInstrument(
                instrument,
                StoredReason.of(Reason.Cause.LATE_SPLIT)
                        .withInstrument(state.names.instruments().name(instrument))
                        .withDetail(why));
    }

    private @Nullable String refusalOfStock(String name, int stock) {
        if (!instruments.isListed(stock)) {
            return Validator.undefined(name);
        }
        return instruments.get(stock).terms().kind() == Kind.STOCK ? null : Validator.notAStock(name);
    }

    private @Nullable String refusal(Split split, int stock) {
        String name = split.instrument();
        String refusal = refusalOfStock(name, stock);
        if (refusal != null) {
            return refusal;
        } else if (calendar.toCome().size() >= SplitCalendar.MAX_TO_COME) {
            return "the limit of " + SplitCalendar.MAX_TO_COME + " splits to come is reached";
        }
        SplitCalendar.OfStock others = calendar.of(stock);
        for (Split other : Stream.concat(others.inEffect().stream(), others.toCome().stream())
                .toList()) {
            if (other.effectiveNs() == split.effectiveNs() && !split.isImmediate()) {
                return "%s already splits at that time, by %s %d".formatted(name, other.source(), other.sequence());
            } else if (other.effectiveNs() > split.effectiveNs() && !calendar.isToCome(other)) {
                return "a later split of %s, at %s, has taken effect"
                        .formatted(name, Times.toInstant(other.effectiveNs()));
            }
        }
        if (state.versions.has(Version.V2)) {
            return others.count() < SplitCalendar.MAX_OF_STOCK
                    ? null
                    : "%s has reached the limit of %d splits".formatted(name, SplitCalendar.MAX_OF_STOCK);
        }
        long forgottenNs = family(stock).stream()
                .mapToLong(state.recentFills::forgottenUntilNs)
                .max()
                .orElse(0);
        return forgottenNs < split.effectiveNs()
                ? null
                : "the split of %s is too late for shard %d, which can no longer tell its fills apart up to %s"
                        .formatted(name, state.progress.tag().shard(), Times.toInstant(forgottenNs));
    }

    boolean anyToCome() {
        return !calendar.toCome().isEmpty();
    }

    /** Whether a split of the instrument, or of its underlying, is effective by this time and has not taken effect. */
    boolean isDue(int instrument, long timeNs) {
        return anyToCome() && calendar.due(stockOf(instrument), timeNs) != null;
    }

    /** As {@link #reach}, for a time that nobody has checked. Returns false if a split by then is still to come. */
    boolean reachIfCredible(int instrument, long timeNs) {
        if (isDue(instrument, timeNs)) {
            // The deciding shard has checked a carried input's time.
            reach(instrument, state.carriage.isTaking() ? timeNs : Math.min(timeNs, calendar.nowNs() + CLOCK_LEAD_NS));
        }
        return !isDue(instrument, timeNs);
    }

    /** This time has come, at least for this instrument. */
    void reach(int instrument, long timeNs) {
        int stock = stockOf(instrument);
        for (Split split = calendar.due(stock, timeNs); split != null; split = calendar.due(stock, timeNs)) {
            takeEffect(split, stock);
        }
    }

    void epochAt(long timeNs) {
        calendar.setNowNs(timeNs);
        while (anyToCome() && calendar.toCome().getFirst().effectiveNs() <= timeNs) {
            Split split = calendar.toCome().getFirst();
            takeEffect(split, state.names.instruments().id(split.instrument()));
        }
    }

    /** Fills in the new shares that came before the split are taken out, and booked again after it. */
    private void takeEffect(Split split, int stock) {
        state.payer.around(stock, split.effectiveNs(), () -> convertFamily(split, stock));
    }

    private void convertFamily(Split split, int stock) {
        BitSet family = family(stock);
        List<RecentFills.Trade> early = state.recentFills.since(split.effectiveNs(), family);
        early.forEach(trade -> book(trade, -trade.millionths()));
        Map<Integer, Payouts> payouts = new HashMap<>();
        family.stream().forEach(id -> {
            convert(id, split);
            payouts.put(id, adjustments.payouts(id));
            state.met.add(Need.instrument(id));
            state.undated.split(id, split.effectiveNs());
        });
        IntFunction<Closed> cutOffs = state.statements.cutOffsOver(split.effectiveNs());
        effects.toHoldersById((book, ids) -> Payouts.split(
                book, payouts, holder -> cutOffs.apply(ids.applyAsInt(holder)).coversTrade(split.effectiveNs())));
        early.forEach(trade -> book(trade, trade.millionths()));
        calendar.tookEffect(split);
    }

    /** It is no new trade, so the account's activity does not list it. */
    private void book(RecentFills.Trade trade, long millionths) {
        effects.toAccount(
                trade.account(),
                (book, id) -> book.fill(id, trade.book(), trade.instrument(), millionths, trade.price()));
    }

    private void convert(int id, Split split) {
        Definition old = instruments.get(id);
        Instrument given = instruments.given(id);
        Adjustment adjustment = adjustments.of(id);
        PriceOverride override = adjustment.override();
        Conversion plain = new Conversion(
                new Ratio(split.newShares(), split.oldShares()),
                split.effectiveNs(),
                state.progress.position(),
                given,
                old.scenarios(),
                override != null && override.timeNs() < split.effectiveNs() ? adjustment.mark(0) : null,
                null);
        Conversion conversion = state.versions.has(Version.V2) ? plain.asCleared() : plain;
        SplitHistory history =
                Objects.requireNonNullElse(adjustment.splits(), SplitHistory.starting(instruments.latestTick(id)));
        instruments.define(id, conversion.terms(given));
        if (!old.scenarios().isEmpty()) {
            instruments.setScenarios(id, instruments.get(id), conversion.ratio().scenarios(old.scenarios()));
            state.repricing.supplied.convert(id, plain.ratio());
        }
        adjustments.set(id, adjustment.withSplits(history.with(conversion)));
    }

    /** The stock, and the options on it that have not expired. */
    private BitSet family(int stock) {
        BitSet family = new BitSet();
        IntConsumer addIfOpen = id -> family.set(id, adjustments.of(id).settlement() == null);
        addIfOpen.accept(stock);
        instruments.forEachOptionOn(stock, addIfOpen);
        return family;
    }

    private int stockOf(int instrument) {
        Terms terms = instruments.get(instrument).terms();
        return terms.kind().isOption() ? terms.underlying() : instrument;
    }
}
