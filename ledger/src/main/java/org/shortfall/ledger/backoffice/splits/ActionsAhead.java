package org.shortfall.ledger.backoffice.splits;

import java.util.List;
import java.util.Objects;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.actions.Ratio;
import org.shortfall.ledger.actions.Settlement;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.effects.ListedInstrument;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Expiry;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Split;

/**
 * The actions of one instrument that have taken effect here, and had not when the deciding shard accepted an input, as
 * after an outage. Terms, vectors and settlements bear no time, so they are converted as that shard will convert them.
 * Where that can't give the very same figures, the instrument is doubted.
 */
record ActionsAhead(Sections state, int id, long acceptedNs) {
    Input restate(Input input) {
        List<Conversion> ahead = conversions();
        if (input instanceof Expiry expiry) {
            return settlement(expiry, ahead);
        } else if (ahead.isEmpty()) {
            return input;
        }
        Instrument before = ahead.getFirst().before();
        return switch (input) {
            case Instrument terms -> terms(terms, terms, ahead);
            case InstrumentChange change ->
                terms(
                        change.applyTo(before, state.instruments::defined),
                        change.applyTo(state.instruments.given(id), state.instruments::defined),
                        ahead);
            case Scenarios vector -> vector(vector, ahead);
            default -> input;
        };
    }

    private List<Conversion> conversions() {
        if (!state.adjustments.has(id)) {
            return List.of();
        }
        int stock = state.instruments.isOption(id)
                ? state.instruments.get(id).terms().underlying()
                : id;
        List<Split> splits =
                state.splitAgreement.aheadBy(state.names.instruments().name(stock));
        return state.adjustments.of(id).conversions().stream()
                .dropWhile(conversion -> {
                    OptionAdjustment stated = conversion.stated();
                    return stated == null
                            ? splits.stream().noneMatch(split -> split.effectiveNs() == conversion.effectiveNs())
                            : stated.effectiveNs() <= Math.max(stated.sentNs(), acceptedNs);
                })
                .toList();
    }

    /**
     * @param there the terms that the input gave the deciding shard
     * @param here what it would make of the present ones
     */
    private Instrument terms(Instrument there, Instrument here, List<Conversion> ahead) {
        Instrument before = ahead.getFirst().before();
        Instrument present = state.instruments.given(id);
        Instrument converted = there;
        for (Conversion conversion : ahead) {
            converted = conversion.terms(converted);
        }
        boolean convertsPrice = state.versions.has(RuleChange.VALUES_KEEP_THEIR_TIMES);
        Instrument terms = here.resized(
                convertsPrice && there.price() != before.price() ? converted.price() : present.price(),
                there.exactMultiplier().equals(before.exactMultiplier())
                        ? present.exactMultiplier()
                        : converted.exactMultiplier(),
                there.strike() == before.strike() ? present.strike() : converted.strike(),
                there.liquidQuantity() == before.liquidQuantity()
                        ? present.liquidQuantity()
                        : converted.liquidQuantity(),
                Objects.equals(there.deliverable(), before.deliverable())
                        ? present.deliverable()
                        : converted.deliverable());
        if (!state.adjustments
                .inPresentShares(id, terms, state.versions.active())
                .equals(terms)) {
            doubt(Reason.Cause.LATE_SPLIT);
        }
        // The split has paid its fractions at the opening price that this one replaces.
        if (there.price() != before.price()
                && state.instruments.latestTick(id).timeNs() == ListedInstrument.NEVER_TICKED) {
            state.doubts.raiseOnInstrument(id, Reason.Cause.UNDATED_PRICE, Phrase.NONE);
        }
        return terms;
    }

    private static Scenarios vector(Scenarios sent, List<Conversion> ahead) {
        List<Long> gains = sent.gains();
        Long price = sent.underlyingPrice();
        for (Conversion conversion : ahead) {
            gains = conversion.ratio().scenarios(gains);
            price = price == null ? null : conversion.ofUnderlying().price(price);
        }
        return new Scenarios(sent.instrument(), gains, price, sent.statedAtNs());
    }

    private Expiry settlement(Expiry sent, List<Conversion> ahead) {
        Settlement earlier = state.adjustments.of(id).settlement();
        if (earlier != null) {
            return isRestatedAs(sent.price(), earlier.price()) ? sent.at(earlier.price()) : sent;
        }
        long price = sent.price();
        for (Conversion conversion : ahead) {
            Ratio ratio = conversion.ratio();
            // A fraction has been paid at the mark, and not at this price.
            if (!ratio.convertsExactly(price) || (!ratio.isWhole() && conversion.stated() == null)) {
                doubt(Reason.Cause.LATE_SPLIT);
            }
            price = ratio.price(price);
        }
        if (state.dividends.latestPaidNs(id) > acceptedNs) {
            doubt(Reason.Cause.LATE_DIVIDEND);
        }
        return sent.at(price);
    }

    /** Whether a repeat of a settlement has the price that was converted when it first came. */
    private boolean isRestatedAs(long sent, long settled) {
        List<Conversion> all = state.adjustments.of(id).conversions();
        for (int first = 0; first < all.size(); first++) {
            long price = sent;
            for (Conversion conversion : all.subList(first, all.size())) {
                price = conversion.ratio().price(price);
            }
            if (price == settled) {
                return true;
            }
        }
        return false;
    }

    private void doubt(Reason.Cause cause) {
        state.doubts.raiseOnAllWhoHaveHeld(id, cause, Phrase.of(Wording.DECIDED_BEFORE_ACTION));
    }
}
