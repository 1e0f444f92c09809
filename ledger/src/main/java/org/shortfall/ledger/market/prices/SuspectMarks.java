package org.shortfall.ledger.market.prices;

import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.actions.Ratio;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.market.Plausibility;
import org.shortfall.ledger.market.TrustTable;
import org.shortfall.ledger.market.TrustedMark;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;

/**
 * Doubts a mark that has moved too far from the trusted one of about a minute before. It follows the market's mark,
 * also while an override hides that. An option's can honestly move by any share: see {@link SuspectOptions}.
 */
public final class SuspectMarks {
    /**
     * The journal's time is divided into periods of this length. Each mark is compared with the mark as it stood at the
     * start of the previous period.
     */
    private static final long PERIOD_NS = TimeUnit.SECONDS.toNanos(30);

    public final TrustTable table = new TrustTable();
    private final Sections state;

    SuspectMarks(Sections state) {
        this.state = state;
    }

    static long periodAt(long timeNs) {
        return Math.max(0, timeNs) / PERIOD_NS + 1;
    }

    /**
     * The market's mark has changed.
     *
     * @param period that of the journal's time
     * @param timeNs the tick's own
     */
    void moved(int id, long before, long mark, long period, long timeNs) {
        if (!state.instruments.isOption(id) && state.versions.has(RuleChange.OPTIONS_PRICED_AT_THE_MARKS)) {
            state.prices.history.moved(id, before, mark, timeNs);
        }
        if (!state.instruments.isOption(id)
                && !table.isOrdinary(id, mark, period)
                && !state.adjustments.isSettled(id)) {
            judge(id, inPeriod(id, table.get(id), before, mark, period), mark, period, timeNs);
        }
    }

    void redefined(int id, Terms old) {
        Terms terms = terms(id);
        TrustedMark trust = table.get(id);
        if (trust != null && terms.kind() != old.kind()) {
            put(id, null);
        } else if (trust != null && maxMove(terms) != maxMove(old)) {
            long mark = state.adjustments.marketMark(id);
            judgeAgain(id, inPeriod(id, trust, mark, mark, presentPeriod()));
        }
    }

    /** An instrument has split or been settled, or its override has come or gone. */
    void adjusted(int id, Adjustment old) {
        TrustedMark trust = table.get(id);
        if (trust == null) {
            return;
        }
        Adjustment now = state.adjustments.of(id);
        SplitHistory splits = now.splits();
        if (now.settlement() != null || isReleasedNearItsOverride(id, trust, old)) {
            put(id, null);
        } else if (splits != null
                && splits.presentEra()
                        > (old.splits() == null ? 0 : old.splits().presentEra())) {
            split(id, trust, splits.conversions().getLast());
        } else if (!Objects.equals(old.override(), now.override())) {
            flag(id);
        }
    }

    /**
     * Shards see ticks at different moments, so one may have nothing to confirm, or a newer doubt that stands. The outcome
     * says neither, as it must be the same everywhere.
     *
     * @param isOfJump it ends no other doubt, even if it is too old to end that
     */
    Verdict confirm(PriceConfirmation confirmation, boolean isOfJump) {
        int id = state.instruments.listedId(confirmation.instrument());
        int doubts = state.doubts.onInstruments.of(id).size();
        if (table.get(id) instanceof TrustedMark.Suspect suspect && suspect.jumpedAtNs() <= confirmation.timeNs()) {
            put(id, null);
        } else if (!state.prices.options.confirm(id, confirmation.timeNs()) && !isOfJump) {
            state.prices.confirmations.endDoubts(id, confirmation.timeNs());
        }
        boolean endedNone = state.doubts.onInstruments.of(id).size() == doubts;
        String obstacle = endedNone && !state.propagation.isTaking() ? obstacleToConfirming(id) : null;
        return obstacle == null
                ? Verdict.SAVED
                : Verdict.refused(confirmation.instrument() + "'s mark can't be confirmed, as " + obstacle);
    }

    /** Another shard trusts this price. A mark that is far from it has jumped again, or has yet to follow. */
    void trust(int id, long price) {
        long mark = state.adjustments.marketMark(id);
        if (!isPlausible(id, price, mark)) {
            long jumpedAtNs = table.get(id) instanceof TrustedMark.Suspect old
                    ? old.jumpedAtNs()
                    : state.propagation.acceptedNs();
            put(id, new TrustedMark.Suspect(price, mark, jumpedAtNs));
        } else if (table.isSuspect(id)) {
            put(id, null);
        }
    }

    /** An operator's word can't end these doubts, and must not seem to have. */
    private @Nullable String obstacleToConfirming(int id) {
        if (state.prices.options.isAboveCeiling(id)) {
            return "it is more than the option could ever pay: correct its price or its terms, or override it";
        }
        return state.versions.has(RuleChange.REFUSED_CONFIRMATIONS)
                        && state.doubts.isOnInstrument(id, Reason.Cause.NO_MODEL_PRICE)
                        && !state.instruments.anchors.usesSupplied(id)
                ? "no model can price the option from it: override it, or give the option a volatility or a vector"
                : null;
    }

    private TrustedMark inPeriod(int id, @Nullable TrustedMark trust, long before, long mark, long period) {
        return switch (trust) {
            // An opening price of zero only says that none was known.
            case null ->
                before == 0 && state.instruments.get(id).openingPrice() == 0
                        ? trusted(id, mark, mark, period)
                        : trusted(id, before, before, period);
            case TrustedMark.Suspect _ -> trust;
            // A tick record's time may be a little ahead of the next epoch's.
            case TrustedMark.Trusted old when old.period() == period || old.period() == period + 1 -> old;
            case TrustedMark.Trusted old ->
                trusted(id, old.period() == period - 1 ? old.nextReference() : before, before, period);
        };
    }

    private void judgeAgain(int id, TrustedMark trust) {
        judge(id, trust, state.adjustments.marketMark(id), presentPeriod(), 0);
    }

    private void judge(int id, TrustedMark trust, long mark, long period, long timeNs) {
        if (isPlausible(id, trust.reference(), mark)) {
            put(
                    id,
                    trust instanceof TrustedMark.Trusted old
                            ? trusted(id, old.reference(), old.nextReference(), old.period())
                            : trusted(id, trust.reference(), mark, period));
        } else if (trust instanceof TrustedMark.Suspect old && isPlausible(id, old.level(), mark)) {
            put(id, old);
        } else {
            put(id, new TrustedMark.Suspect(trust.reference(), mark, Math.max(timeNs, state.calendar.nowNs())));
        }
    }

    private void split(int id, TrustedMark trust, Conversion conversion) {
        Ratio ratio = conversion.ratio();
        long reference = ratio.price(trust.reference());
        boolean ticksCameFirst = state.instruments.latestTick(id).timeNs() >= conversion.effectiveNs();
        switch (trust) {
            case TrustedMark.Suspect old ->
                judgeAgain(
                        id,
                        new TrustedMark.Suspect(
                                reference, ticksCameFirst ? old.level() : ratio.price(old.level()), old.jumpedAtNs()));
            case TrustedMark.Trusted old
            when !ticksCameFirst -> put(id, trusted(id, reference, ratio.price(old.nextReference()), old.period()));
            case TrustedMark.Trusted old
            when old.period() - 1 <= periodAt(conversion.effectiveNs()) ->
                judgeAgain(id, trusted(id, reference, state.adjustments.marketMark(id), old.period()));
            // The reference may be in the new shares already.
            case TrustedMark.Trusted _ -> put(id, null);
        }
    }

    /**
     * Whether an override has just been released with the suspect market price close to it. The operator's price was
     * trusted, so a market price near it can be trusted too.
     */
    private boolean isReleasedNearItsOverride(int id, TrustedMark trust, Adjustment old) {
        return trust instanceof TrustedMark.Suspect
                && old.override() != null
                && state.adjustments.of(id).override() == null
                && isPlausible(id, old.mark(0), state.adjustments.marketMark(id));
    }

    private TrustedMark trusted(int id, long reference, long nextReference, long period) {
        return new TrustedMark.Trusted(
                reference,
                nextReference,
                period,
                Plausibility.tolerance(terms(id), reference, state.versions.active()));
    }

    private boolean isPlausible(int id, long reference, long mark) {
        return Plausibility.ofMark(terms(id), reference, mark, state.versions.active());
    }

    private long maxMove(Terms terms) {
        return terms.rates().maxMove(terms.kind(), state.versions.active());
    }

    private void put(int id, @Nullable TrustedMark trust) {
        TrustedMark old = table.get(id);
        if (!Objects.equals(old, trust)) {
            table.set(id, trust);
            if (old instanceof TrustedMark.Suspect || trust instanceof TrustedMark.Suspect) {
                flag(id);
            }
        }
    }

    /** The mark with which the latest ticks were compared, or the market's own if it has stood still since. */
    public long recentReference(int id) {
        return switch (table.get(id)) {
            case TrustedMark.Suspect suspect -> suspect.reference();
            case TrustedMark.Trusted trusted when trusted.period() >= presentPeriod() - 1 -> trusted.reference();
            case null, default -> state.adjustments.marketMark(id);
        };
    }

    /** Whether the mark in force has jumped. An option's is not known here. */
    boolean isInDoubt(int id) {
        return table.isSuspect(id) && state.adjustments.of(id).override() == null;
    }

    private void flag(int id) {
        if (state.versions.has(RuleChange.ONE_GATE_FOR_MARKS)) {
            // Its options are judged only while it is trusted.
            state.instruments.anchors.outdated.add(id);
        }
        if (table.get(id) instanceof TrustedMark.Suspect suspect
                && state.adjustments.of(id).override() == null) {

            state.doubts.raiseOnInstrument(
                    id,
                    Reason.Cause.SUSPECT_MARK,
                    Phrase.of(Wording.MOVE, Decimals.format(suspect.reference()), Decimals.format(suspect.level())));
        } else {
            state.doubts.endOnInstrument(id, Reason.Cause.SUSPECT_MARK);
        }
    }

    private long presentPeriod() {
        return periodAt(state.calendar.nowNs());
    }

    private Terms terms(int id) {
        return state.instruments.get(id).terms();
    }
}
