package org.shortfall.ledger.state;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.marks.Plausibility;
import org.shortfall.ledger.marks.TrustedMark;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.ReportId;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

/**
 * Doubts an account that has traded at a price far from the mark. An option's price can honestly be any share of its mark,
 * so it is compared with the most that the option could pay.
 */
final class SuspectFills {
    private final Sections state;
    private final InstrumentTable instruments;
    private final Adjustments adjustments;

    SuspectFills(Sections state) {
        this.state = state;
        instruments = state.instruments;
        adjustments = state.adjustments;
    }

    /**
     * Whether the fill's price is implausible. This runs for every fill, so the common case is settled by the first
     * test.
     */
    boolean isSuspect(int instrument, long price, long timeNs) {
        OptionCeilings ceilings = state.prices.ceilings;
        boolean isOption = instruments.isOption(instrument);
        if (!adjustments.has(instrument)
                && (isOption
                        ? ceilings.isWellUnder(instrument, price)
                        : Plausibility.isWithinTwofold(instruments.latestPrice(instrument), price))) {
            return false;
        }
        Adjustment adjustment = adjustments.of(instrument);
        long present = adjustment.splits() == null ? price : adjustment.splits().inPresentShares(price, timeNs);
        Terms terms = instruments.get(instrument).terms();
        // The fill is believed if it suits either the mark in force or the last trusted market price. The mark may be
        // a misprint or an override, and neither is a reason to doubt a fill at the market's real price.
        if (isOption) {
            return ceilings.isInForce()
                    && present > ceilings.at(instrument, adjustments.markInForce(terms.underlying()))
                    && present > ceilings.at(instrument, trustedMarketMark(terms.underlying()));
        }
        long mark = adjustments.markInForce(instrument);
        boolean isUnpriced = mark == 0 && instruments.latestTick(instrument).timeNs() == ListedInstrument.NEVER_TICKED;
        Version version = state.versions.active();
        return !isUnpriced
                && !Plausibility.ofFill(terms, mark, present, version)
                && !Plausibility.ofFill(terms, trustedMarketMark(instrument), present, version);
    }

    /** Reads what {@link #isSuspect} will need first. */
    long touch(int instrument) {
        return instruments.latestPrice(instrument)
                + state.prices.ceilings.touch(instrument)
                + (instruments.isOption(instrument) ? 1 : 0);
    }

    void raise(int account, ReportId id, int instrument, long millionths, long price, long timeNs) {
        Phrase detail = describe(instrument, price);
        SplitHistory splits = adjustments.of(instrument).splits();
        boolean isInPresentShares = splits == null || splits.inPresentShares(Decimals.ONE, timeNs) == Decimals.ONE;
        if (isInPresentShares && state.versions.has(RuleChange.CODED_REASONS)) {
            detail = Phrase.of(Wording.AT_STAKE, atStake(instrument, millionths, price), detail);
        }
        raise(account, Phrase.of(id), instrument, detail);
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
    void carried(int account, int instrument, long price, long timeNs) {
        if (state.versions.has(RuleChange.TWOFOLD_TRADE_PRICES) && isSuspect(instrument, price, timeNs)) {
            Phrase input = Phrase.of(
                    Wording.CARRIED_PRICE, state.names.instruments().name(instrument), Decimals.format(price));
            if (!state.doubts.onAccounts.knows(account, Reason.Cause.SUSPECT_FILL, input)) {
                raise(account, input, instrument, describe(instrument, price));
            }
        }
    }

    private Phrase describe(int instrument, long price) {
        return instruments.isOption(instrument)
                ? Phrase.of(Wording.ABOVE_CEILING, Decimals.format(price))
                : Phrase.of(
                        Wording.FILL_AND_MARK,
                        Decimals.format(price),
                        Decimals.format(adjustments.markInForce(instrument)));
    }

    private void raise(int account, Phrase input, int instrument, Phrase detail) {
        state.doubts.raise(
                account,
                StoredReason.of(Reason.Cause.SUSPECT_FILL)
                        .withInput(input)
                        .withInstrument(state.names.instruments().name(instrument))
                        .withDetail(detail));
    }

    /** The fill was busted, or is about to be booked again as corrected. */
    void reversed(int account, ReportId id) {
        state.doubts.end(account, Reason.Cause.SUSPECT_FILL, Phrase.of(id));
    }

    private long trustedMarketMark(int instrument) {
        return state.prices.suspectMarks.table.get(instrument) instanceof TrustedMark.Suspect suspect
                ? suspect.reference()
                : adjustments.marketMark(instrument);
    }
}
