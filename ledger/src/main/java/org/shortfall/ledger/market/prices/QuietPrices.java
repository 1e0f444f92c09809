package org.shortfall.ledger.market.prices;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.market.Definition;
import org.shortfall.ledger.market.JournalDays;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Reason;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;

/**
 * Doubts an instrument that may have ended unnoticed. A publisher hears of ticks and not of their end, so its images keep a symbol
 * that the vendor has dropped. So a price may be only so old: its {@code max_quiet}, or else its kind's default. An option with no
 * expiry may end on any day, so only a price of today shows that it has not.
 */
public final class QuietPrices {
    /** Longer than any exchange's holidays. */
    private static final int MOST_DAYS = 14;

    /** Bonds and options are quiet for weeks on an ordinary day. */
    private static final int MOST_DAYS_IF_SELDOM_TRADED = 28;

    /** A stated limit runs out on the minute, so that there is at most one search in each. */
    private static final long STEP_NS = TimeUnit.MINUTES.toNanos(1);

    private static final List<Reason.Cause> CAUSES = List.of(Reason.Cause.QUIET_PRICE, Reason.Cause.NO_EXPIRY);

    public final MissedSessions missedSessions;
    public final DroppedSymbols dropped;
    private final Sections state;

    /** The same as the doubts. */
    private final BitSet quiet = new BitSet();

    /** The instruments that state a limit. None of those limits runs out before {@link #nextReviewNs}. */
    private final BitSet limited = new BitSet();

    private long nextReviewNs = Long.MAX_VALUE;

    QuietPrices(Sections state) {
        this.state = state;
        missedSessions = new MissedSessions(state);
        dropped = new DroppedSymbols(state);
        state.versions.onActivation(RuleChange.QUIET_PRICES_AGE, () -> state.instruments.forEachListed(this::review));
        state.versions.onActivation(RuleChange.QUIET_LIMITS, () -> state.instruments.forEachListed(this::review));
    }

    /** After a whole snapshot. */
    public void restored() {
        state.instruments.forEachListed(id -> {
            quiet.set(id, CAUSES.stream().anyMatch(cause -> state.doubts.isOnInstrument(id, cause)));
            limited.set(id, statedLimit(id) != null);
        });
        nextReviewNs = Long.MIN_VALUE;
    }

    void afterEpoch(Epoch epoch, long beforeNs) {
        missedSessions.timeMovedFrom(beforeNs);
        dropped.timeMovedFrom(beforeNs, this::review);
        if (JournalDays.dayAt(beforeNs) != JournalDays.dayAt(state.calendar.nowNs())) {
            state.instruments.forEachListed(this::review);
        } else if (!quiet.isEmpty() || !limited.isEmpty()) {
            Marks marks = epoch.marks();
            for (int row = 0; row < marks.size(); row++) {
                int id = marks.instrument(row);
                // A mark can make a price older, if it replaces one that had no date or was dated ahead.
                if (id >= 0 && (quiet.get(id) || (limited.get(id) && isTooOld(id)))) {
                    review(id);
                }
            }
        }
        boolean isClockCorrected = state.calendar.nowNs() < beforeNs || epoch.undateAfterNs() != Epoch.KEEP_DATES;
        if (isClockCorrected || state.calendar.nowNs() >= nextReviewNs) {
            nextReviewNs = Long.MAX_VALUE;
            limited.stream()
                    .filter(id -> isClockCorrected || (!quiet.get(id) && isTooOld(id)))
                    .forEach(this::review);
        }
    }

    void review(int id) {
        limited.set(id, statedLimit(id) != null);
        Reason.Cause cause = causeOf(id);
        if (quiet.get(id)) {
            CAUSES.stream().filter(other -> other != cause).forEach(other -> state.doubts.endOnInstrument(id, other));
        }
        quiet.set(id, cause != null);
        if (cause == Reason.Cause.QUIET_PRICE) {
            state.doubts.raiseOnInstrument(
                    id, cause, Phrase.of(Wording.PRICED_AT, Times.toInstant(state.prices.manual.pricedNs(id))));
        } else if (cause != null) {
            state.doubts.raiseOnInstrument(id, cause, Phrase.NONE);
        }
    }

    /** The instrument's doubts have ended with it. */
    void forget(int id) {
        quiet.clear(id);
        limited.clear(id);
        missedSessions.forget(id);
        dropped.forget(id);
    }

    private Reason.@Nullable Cause causeOf(int id) {
        Definition definition = state.instruments.get(id);
        if (!state.versions.has(RuleChange.QUIET_PRICES_AGE)
                || state.names.instruments().isForgotten(id)
                || !state.names.instruments().survives(id)
                || state.adjustments.isSettled(id)) {
            return null;
        }
        boolean isOverridden = state.adjustments.of(id).override() != null;
        if (definition.terms().kind().isOption() && definition.expiry() == null && mayHaveEnded(id, isOverridden)) {
            return Reason.Cause.NO_EXPIRY;
        }
        return isTooOld(id) && !isOverridden && state.prices.unmentioned.isFed(id) ? Reason.Cause.QUIET_PRICE : null;
    }

    /** If the instrument states a limit that has not run out, there will be a review when it does. */
    private boolean isTooOld(int id) {
        Long limit = statedLimit(id);
        if (limit == null) {
            Kind kind = state.instruments.get(id).terms().kind();
            return (kind.isOption() || kind == Kind.BOND)
                    ? state.versions.has(RuleChange.QUIET_LIMITS) && daysSincePriced(id) > MOST_DAYS_IF_SELDOM_TRADED
                    : daysSincePriced(id) > MOST_DAYS || missedSessions.areTooMany(id) || dropped.isDropped(id);
        }
        long nowNs = state.calendar.nowNs();
        long pricedNs = state.prices.manual.pricedNs(id);
        // A price that has no date, or is dated ahead, is looked at again as if it were from now.
        long fromNs = pricedNs > 0 ? Math.min(pricedNs, nowNs) : nowNs;
        long dueNs = Math.ceilDiv(fromNs + limit * (Times.NS_PER_DAY / Decimals.ONE), STEP_NS) * STEP_NS;
        if (nowNs < dueNs) {
            nextReviewNs = Math.min(nextReviewNs, dueNs);
        }
        return nowNs >= dueNs;
    }

    /** In {@link Decimals} of days. */
    private @Nullable Long statedLimit(int id) {
        RiskTerms stated = state.instruments.get(id).risk();
        return stated == null ? null : stated.maxQuietDays();
    }

    private long daysSincePriced(int id) {
        long pricedNs = state.prices.manual.pricedNs(id);
        return pricedNs > 0 ? JournalDays.dayAt(state.calendar.nowNs()) - JournalDays.dayAt(pricedNs) : 0;
    }

    private boolean mayHaveEnded(int id, boolean isOverridden) {
        // An opening price may be of any day. On a feed, its holders are stale until that names the option.
        return (state.prices.manual.isOpeningPrice(id) && !isOverridden)
                ? state.instruments.get(id).terms().feed() == state.feeds.id(Instrument.MANUAL_FEED)
                : daysSincePriced(id) > 0;
    }
}
