package org.shortfall.ledger.backoffice.flags;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.backoffice.splits.Adjustments;
import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.effects.ListedInstrument;
import org.shortfall.ledger.market.InstrumentTable;
import org.shortfall.ledger.market.Plausibility;
import org.shortfall.ledger.market.TrustedMark;
import org.shortfall.ledger.market.prices.SuspectOptions;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.ReportId;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

/**
 * Doubts an account that has traded at a price far from the mark. An option's price can honestly be any share of its mark,
 * so it is judged by its underlying's move, and by the most that the option could pay.
 */
public final class SuspectFills {
    /** The trusted mark is at most this old, so it speaks for any later fill. */
    private static final long OLD_NS = TimeUnit.MINUTES.toNanos(1);

    private final Sections state;
    private final InstrumentTable instruments;
    private final Adjustments adjustments;

    public SuspectFills(Sections state) {
        this.state = state;
        instruments = state.instruments;
        adjustments = state.adjustments;
    }

    /** The quick test for an option, which most prices pass. One that does is neither negative nor suspect. */
    public boolean isPlainOptionPrice(int option, long price) {
        return price >= 0 && state.prices.options.surelyAdmits(option, price) && !adjustments.has(option);
    }

    /** The same for any other instrument. */
    public boolean isPlainPrice(int instrument, long price) {
        return instruments.isNearLatestPrice(instrument, price) && !adjustments.has(instrument);
    }

    /** Whether the fill's price is implausible. */
    public boolean isSuspect(int instrument, long price, long timeNs) {
        if (instruments.isOption(instrument)) {
            return isFarOff(instrument, price, timeNs);
        }
        return !isPlainPrice(instrument, price)
                && (isFarOff(instrument, price, timeNs) || exceedsMaxMove(instrument, price, timeNs));
    }

    /** In a crash, a fill that is only seconds old may be far from the mark, so the trusted mark of a minute ago counts too. */
    private boolean exceedsMaxMove(int instrument, long price, long timeNs) {
        Version version = state.versions.active();
        long mark = adjustments.markInForce(instrument);
        if (!version.has(RuleChange.FILLS_WITHIN_MAX_MOVE) || isUnpriced(instrument)) {
            return false;
        }
        Terms terms = instruments.get(instrument).terms();
        long present = inPresentShares(instrument, price, timeNs);
        long ofItsTime = isOld(timeNs) ? state.prices.history.markAt(instrument, timeNs, mark) : mark;
        return LongStream.of(
                        mark,
                        trustedMarketMark(instrument),
                        ofItsTime,
                        state.prices.suspectMarks.recentReference(instrument))
                .noneMatch(other -> Plausibility.ofMark(terms, other, present, version));
    }

    private boolean isOld(long timeNs) {
        return timeNs != 0 && timeNs < state.calendar.bodyNs() - OLD_NS;
    }

    private boolean isUnpriced(int instrument) {
        return adjustments.markInForce(instrument) == 0
                && instruments.latestTick(instrument).timeNs() == ListedInstrument.NEVER_TICKED;
    }

    /** Whether the price is wrong by a factor, whatever the instrument's {@code max_move}. */
    private boolean isFarOff(int instrument, long price, long timeNs) {
        boolean isOption = instruments.isOption(instrument);
        if (isOption
                ? isPlainOptionPrice(instrument, price)
                : Plausibility.isWithinTwofold(instruments.latestPrice(instrument), price)
                        && !adjustments.has(instrument)) {
            return false;
        }
        if (state.undatedFills.suggestsOldShares(instrument, price, timeNs)) {
            return true;
        }
        long present = inPresentShares(instrument, price, timeNs);
        Terms terms = instruments.get(instrument).terms();
        // The fill is believed if it suits either the mark in force or the last trusted market price. The mark may be
        // a misprint or an override, and neither is a reason to doubt a fill at the market's real price. A late fill
        // may suit the mark of its own time instead.
        if (isOption) {
            return isAboveCeiling(instrument, present) || !state.prices.jumps.admitsFill(instrument, present);
        }
        long mark = adjustments.markInForce(instrument);
        Version version = state.versions.active();
        return !isUnpriced(instrument)
                && !Plausibility.ofMagnitude(terms, mark, present, version)
                && !Plausibility.ofMagnitude(terms, trustedMarketMark(instrument), present, version)
                && !(isOld(timeNs)
                        && version.has(RuleChange.ACTIONS_IN_ANY_ORDER)
                        && Plausibility.ofMagnitude(
                                terms, state.prices.history.markAt(instrument, timeNs, mark), present, version));
    }

    private long inPresentShares(int instrument, long price, long timeNs) {
        SplitHistory splits = adjustments.of(instrument).splits();
        return splits == null ? price : splits.inPresentShares(price, timeNs);
    }

    private boolean isAboveCeiling(int option, long price) {
        SuspectOptions options = state.prices.options;
        int underlying = instruments.get(option).terms().underlying();
        return options.isInForce()
                && price > options.ceiling(option, adjustments.markInForce(underlying))
                && price > options.ceiling(option, trustedMarketMark(underlying));
    }

    public void raise(int account, ReportId id, int instrument, long millionths, long price, long timeNs) {
        Phrase detail = describe(instrument, price, timeNs);
        if (state.versions.has(RuleChange.SUSPECT_FILLS_KEEP_THEIR_TIMES)) {
            detail = Phrase.of(Wording.WITH_FILL_TIME, detail, timeNs);
        }
        boolean isInPresentShares = inPresentShares(instrument, Decimals.ONE, timeNs) == Decimals.ONE;
        if (isInPresentShares && state.versions.has(RuleChange.CODED_REASONS)) {
            detail = Phrase.of(Wording.AT_STAKE, atStake(instrument, millionths, price), detail);
        }
        StoredReason reason = reason(Phrase.of(id), instrument, detail);
        boolean isEarly = isInPresentShares
                && instruments.isOption(instrument)
                && state.prices.earlyFills.defer(account, instrument, price, timeNs, reason);
        if (!isEarly) {
            state.doubts.raise(account, reason);
        }
        if (!instruments.isOption(instrument)
                && state.versions.has(RuleChange.FILLS_WITHIN_MAX_MOVE)
                && !isFarOff(instrument, price, timeNs)) {
            state.prices.earlyFills.watch(account, instrument, price, timeNs, reason);
        }
    }

    /** How far the fill moved its account's equity, which a fill at the mark would have left as it was. */
    private BigDecimal atStake(int instrument, long millionths, long price) {
        Terms terms = instruments.get(instrument).terms();
        long usdPerUnit = terms.currency() == Terms.USD ? Decimals.ONE : adjustments.markInForce(terms.currency());
        return Decimals.toBigDecimal(price - adjustments.markInForce(instrument))
                .multiply(Quantity.toBigDecimal(millionths))
                .multiply(terms.multiplier().toBigDecimal())
                .multiply(Decimals.toBigDecimal(usdPerUnit))
                .abs()
                .setScale(2, RoundingMode.UP);
    }

    /**
     * Judges the price at which an opening or a statement carries a position, in the shares of this time. Loading the same
     * row again does not raise a doubt that was dismissed.
     */
    public void carried(int account, int instrument, long price, long timeNs) {
        if (state.versions.has(RuleChange.TWOFOLD_TRADE_PRICES) && isFarOff(instrument, price, timeNs)) {
            Phrase input = Phrase.of(
                    Wording.CARRIED_PRICE, state.names.instruments().name(instrument), Decimals.format(price));
            if (!state.doubts.onAccounts.knows(account, Reason.Cause.SUSPECT_FILL, input)) {
                state.doubts.raise(account, reason(input, instrument, describe(instrument, price, timeNs)));
            }
        }
    }

    private Phrase describe(int instrument, long price, long timeNs) {
        if (state.undatedFills.suggestsOldShares(instrument, price, timeNs)) {
            return Phrase.of(Wording.UNDATED_AT_A_SPLIT);
        }
        return instruments.isOption(instrument)
                        && isAboveCeiling(instrument, inPresentShares(instrument, price, timeNs))
                ? Phrase.of(Wording.ABOVE_CEILING, Decimals.format(price))
                : Phrase.of(
                        Wording.FILL_AND_MARK,
                        Decimals.format(price),
                        Decimals.format(adjustments.markInForce(instrument)));
    }

    private StoredReason reason(Phrase input, int instrument, Phrase detail) {
        return StoredReason.of(Reason.Cause.SUSPECT_FILL)
                .withInput(input)
                .withInstrument(state.names.instruments().name(instrument))
                .withDetail(detail);
    }

    /**
     * Follows a late split, since these fills were in its new shares and were judged by a mark in the old. A doubt of version 6 has its fill's
     * price and not its time, so it stays if the account also traded at that price before the split.
     */
    public void judgeAgain(BitSet family, long effectiveNs, List<RecentFills.Trade> inNewShares) {
        if (inNewShares.isEmpty() || !state.versions.has(RuleChange.LATE_SPLITS_CLEAR_FILLS)) {
            return;
        }
        Map<Priced, Boolean> isExplained = new LinkedHashMap<>();
        for (RecentFills.Trade fill : inNewShares) {
            if (state.doubts.onAccounts.has(fill.account())) {
                boolean suits = !isSuspect(fill.instrument(), fill.price(), fill.timeNs());
                isExplained.merge(priced(fill, ""), suits, Boolean::logicalAnd);
                isExplained.put(priced(fill, String.valueOf(fill.timeNs())), suits);
            }
        }
        if (isExplained.isEmpty()) {
            return;
        }
        state.recentFills.since(0, family).stream()
                .filter(fill -> fill.timeNs() < effectiveNs)
                .forEach(fill -> isExplained.remove(priced(fill, "")));
        isExplained.keySet().stream()
                .map(Priced::account)
                .distinct()
                .flatMap(account -> List.copyOf(state.doubts.onAccounts.allOf(account)).stream())
                .filter(doubt -> doubt.stored().cause() == Reason.Cause.SUSPECT_FILL
                        && doubt.stored().input().wording() != Wording.CARRIED_PRICE
                        && isExplained.getOrDefault(priced(doubt), false))
                .forEach(doubt -> state.doubts.end(
                        doubt.account(),
                        Reason.Cause.SUSPECT_FILL,
                        doubt.stored().input()));
    }

    /** The time is empty if it is not known. */
    private record Priced(int account, int instrument, String price, String timeNs) {}

    private static Priced priced(RecentFills.Trade fill, String timeNs) {
        return new Priced(fill.account(), fill.instrument(), Decimals.format(fill.price()), timeNs);
    }

    /** It reads what {@link #raise} has written. */
    private Priced priced(AccountDoubts.Open doubt) {
        Phrase detail = doubt.stored().detail();
        Phrase fill = detail.wording() == Wording.AT_STAKE ? detail.arguments().getLast() : detail;
        boolean hasTime = fill.wording() == Wording.WITH_FILL_TIME;
        Phrase figures = hasTime ? fill.arguments().getFirst() : fill;
        return new Priced(
                doubt.account(),
                state.names.instruments().id(doubt.stored().instrument()),
                figures.arguments().isEmpty()
                        ? ""
                        : figures.arguments().getFirst().value(),
                hasTime ? fill.arguments().getLast().value() : "");
    }

    /** The fill was busted, or is about to be booked again as corrected. */
    public void reversed(int account, ReportId id) {
        state.doubts.end(account, Reason.Cause.SUSPECT_FILL, Phrase.of(id));
        state.prices.earlyFills.reversed(account, Phrase.of(id));
    }

    private long trustedMarketMark(int instrument) {
        return state.prices.suspectMarks.table.get(instrument) instanceof TrustedMark.Suspect suspect
                ? suspect.reference()
                : adjustments.marketMark(instrument);
    }
}
