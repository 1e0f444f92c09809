package org.shortfall.ledger.backoffice.payouts;

import java.time.Duration;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.market.Definition;
import org.shortfall.ledger.market.JournalDays;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Kind;
import org.shortfall.model.Reason;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SettlementTime;
import org.shortfall.model.Times;
import org.shortfall.model.naming.OsiSymbol;

/**
 * Doubts each option or future that has expired, by the journal's time, until it is settled. It expires at the time that it
 * states. With none, a US option expires at its {@linkplain UsOptionHours usual time}, and any other contract may do so from the first
 * opening of its date. An option also ends with its underlying, as in a cash merger.
 */
public final class UnsettledExpiries {
    /** The first market of a date opens this long before midnight in UTC. A contract outside America may expire from then on. */
    private static final long FIRST_OPENING_NS = Duration.ofHours(4).toNanos();

    private static final long RECENT_NS = Duration.ofMinutes(30).toNanos();

    /** Version 7 looks at the contracts in dollars on the minute, and not at each tick. */
    private static final long STEP_NS = Duration.ofMinutes(1).toNanos();

    private static final long NEVER = Long.MAX_VALUE;

    private record Due(long timeNs, int instrument) {}

    private static final Comparator<Due> ORDER =
            Comparator.comparingLong(Due::timeNs).thenComparingInt(Due::instrument);

    private final Sections state;

    /** The reviews that are due by the end of the day. It follows from their terms, so it is not stored, and is null until it is needed. */
    private @Nullable NavigableSet<Due> early;

    public UnsettledExpiries(Sections state) {
        this.state = state;
        state.versions.onActivation(RuleChange.TIMES_OF_EXPIRY, this::reviewEarly);
        state.versions.onActivation(RuleChange.DOLLARS_EXPIRE_ANYWHERE, this::reviewEarly);
        state.versions.onActivation(RuleChange.DEFAULT_TIMES_OF_EXPIRY, this::reviewEarly);
    }

    private void reviewEarly() {
        early = null;
        state.instruments.forEachListed(id -> {
            if (earlyNs(id) != NEVER) {
                review(id);
            }
        });
    }

    /** The journal's time has moved on from {@code beforeNs}, or back if a wrong clock was corrected. */
    public void timeMovedFrom(long beforeNs) {
        long nowNs = state.calendar.nowNs();
        if (JournalDays.dayAt(beforeNs) != today()) {
            // Entries of terms that have changed since would otherwise stay for ever.
            early = null;
            state.instruments.forEachListed(this::review);
            return;
        }
        if (beforeNs / STEP_NS != nowNs / STEP_NS) {
            inDollarsOnLastDay().toList().forEach(due -> review(due.instrument));
        }
        if (nextEarlyNs(Math.min(beforeNs, nowNs)) <= Math.max(beforeNs, nowNs)) {
            List.copyOf(early().subSet(after(Math.min(beforeNs, nowNs)), after(Math.max(beforeNs, nowNs)))).stream()
                    .filter(due -> state.instruments.isListed(due.instrument)
                            && reviewTimesNs(due.instrument).anyMatch(timeNs -> timeNs == due.timeNs))
                    .forEach(due -> review(due.instrument));
        }
    }

    private Stream<Due> inDollarsOnLastDay() {
        long nowNs = state.calendar.nowNs();
        return goesByRecentPrices()
                ? early().subSet(after(nowNs - 2 * Times.NS_PER_DAY), after(nowNs)).stream()
                        .filter(due -> state.instruments.isListed(due.instrument)
                                && earlyNs(due.instrument) == due.timeNs
                                && isInDollars(due.instrument))
                : Stream.empty();
    }

    private boolean isInDollars(int id) {
        return state.instruments.get(id).terms().currency() == Terms.USD;
    }

    private boolean stillTrades(int id) {
        long pricedNs = state.prices.manual.marketPricedNs(id);
        return !hasDefaultTimes()
                && isInDollars(id)
                && (pricedNs == 0 || state.calendar.nowNs() - pricedNs < RECENT_NS);
    }

    /** When time alone may next raise a doubt. */
    public long nextReviewNs() {
        long nowNs = state.calendar.nowNs();
        boolean anyOnLastDay = goesByRecentPrices() && hasLastDayBegun(today(), nowNs);
        return Math.min(
                anyOnLastDay ? (nowNs / STEP_NS + 1) * STEP_NS : JournalDays.startNs(today() + 1), nextEarlyNs(nowNs));
    }

    private boolean hasLastDayBegun(long day, long nowNs) {
        return nextEarlyNs(day * Times.NS_PER_DAY - FIRST_OPENING_NS - 1) <= nowNs;
    }

    public void review(int id) {
        Definition definition = state.instruments.get(id);
        Kind kind = definition.terms().kind();
        long earlyNs = earlyNs(id);
        if (early != null) {
            schedule(id, early);
        }
        if (earlyNs != NEVER && earlyNs > state.calendar.nowNs()) {
            state.calendar.needEpochBy(earlyNs);
        }
        Phrase why = whyEnded(id, earlyNs <= state.calendar.nowNs());
        if (why != null
                && (kind.isOption() || kind == Kind.FUTURE)
                && state.names.instruments().survives(id)
                && !state.adjustments.isSettled(id)) {
            state.doubts.raiseOnInstrument(id, Reason.Cause.UNSETTLED_EXPIRY, why);
        } else {
            state.doubts.endOnInstrument(id, Reason.Cause.UNSETTLED_EXPIRY);
        }
    }

    private @Nullable Phrase whyEnded(int id, boolean isDueEarly) {
        Definition definition = state.instruments.get(id);
        LocalDate expiry = definition.expiry();
        if (expiry != null && expiry.toEpochDay() < today()) {
            return Phrase.of(Wording.EXPIRED_ON, String.valueOf(expiry));
        } else if (definition.terms().kind().isOption()
                && state.adjustments.isSettled(definition.terms().underlying())) {
            return Phrase.of(Wording.UNDERLYING_SETTLED);
        } else if (!isDueEarly || (statedNs(id) == null && stillTrades(id))) {
            return null;
        }
        Long statedNs = statedNs(id);
        if (statedNs == null && hasDefaultTimes() && tradesInAmerica(id)) {
            return Phrase.of(Wording.EXPIRED_AT_USUAL_TIME, Times.toInstant(earlyNs(id)));
        }
        return statedNs == null
                ? Phrase.of(Wording.NO_TIME_OF_EXPIRY, String.valueOf(expiry))
                : Phrase.of(Wording.EXPIRED_AT, Times.toInstant(statedNs));
    }

    /** From when a contract is doubted although its date has not ended. */
    private long earlyNs(int id) {
        return earlyNs(id, () -> tradesInAmerica(id));
    }

    private long earlyNs(int id, BooleanSupplier isAmerican) {
        Definition definition = state.instruments.get(id);
        Kind kind = definition.terms().kind();
        if (!state.versions.has(RuleChange.TIMES_OF_EXPIRY) || !(kind.isOption() || kind == Kind.FUTURE)) {
            return NEVER;
        }
        Long statedNs = statedNs(id);
        LocalDate expiry = definition.expiry();
        if (statedNs != null) {
            return statedNs;
        } else if (expiry == null || expiry.toEpochDay() >= JournalDays.dayAt(NEVER)) {
            return NEVER;
        } else if (!isAmerican.getAsBoolean()) {
            return Math.max(0, expiry.toEpochDay()) * Times.NS_PER_DAY - FIRST_OPENING_NS;
        }
        // A date that has ended is doubted without a time, and one that is further off is looked at again each day.
        return hasDefaultTimes() && expiry.toEpochDay() == today()
                ? UsOptionHours.expiryNs(expiry, riskOf(id).settles() == SettlementTime.AM)
                : NEVER;
    }

    /**
     * When the contract must be reviewed. A change of symbol can decide whether an option counts as a US one, and causes no review, so both
     * of its possible times are kept.
     */
    private LongStream reviewTimesNs(int id) {
        LongStream times = hasDefaultTimes()
                ? LongStream.of(earlyNs(id, () -> false), earlyNs(id, () -> true))
                : LongStream.of(earlyNs(id));
        return times.filter(timeNs -> timeNs <= JournalDays.startNs(today() + 1));
    }

    private boolean hasDefaultTimes() {
        return state.versions.has(RuleChange.DEFAULT_TIMES_OF_EXPIRY);
    }

    /** Version 7 took a recent price as proof that a contract in dollars had not expired. */
    private boolean goesByRecentPrices() {
        return state.versions.has(RuleChange.DOLLARS_EXPIRE_ANYWHERE) && !hasDefaultTimes();
    }

    /** Exchanges in Asia list futures, and options on them and on indices, in dollars too. */
    private boolean tradesInAmerica(int id) {
        Terms terms = state.instruments.get(id).terms();
        return terms.currency() == Terms.USD
                && (!state.versions.has(RuleChange.DOLLARS_EXPIRE_ANYWHERE)
                        || (terms.kind().isOption()
                                && (state.instruments
                                                        .get(terms.underlying())
                                                        .terms()
                                                        .kind()
                                                == Kind.STOCK
                                        || OsiSymbol.parse(state.names
                                                        .instruments()
                                                        .name(id))
                                                != null)));
    }

    private @Nullable Long statedNs(int id) {
        return riskOf(id).expiresAtNs();
    }

    private RiskTerms riskOf(int id) {
        return Objects.requireNonNullElse(state.instruments.get(id).risk(), RiskTerms.NONE);
    }

    private void schedule(int id, NavigableSet<Due> reviews) {
        reviewTimesNs(id).forEach(timeNs -> reviews.add(new Due(timeNs, id)));
    }

    private long nextEarlyNs(long afterNs) {
        Due next = state.versions.has(RuleChange.TIMES_OF_EXPIRY) ? early().ceiling(after(afterNs)) : null;
        return next == null ? NEVER : next.timeNs;
    }

    private static Due after(long timeNs) {
        return new Due(timeNs, Integer.MAX_VALUE);
    }

    private NavigableSet<Due> early() {
        if (early == null) {
            NavigableSet<Due> all = new TreeSet<>(ORDER);
            state.instruments.forEachListed(id -> schedule(id, all));
            early = all;
        }
        return early;
    }

    private long today() {
        return JournalDays.dayAt(state.calendar.nowNs());
    }
}
