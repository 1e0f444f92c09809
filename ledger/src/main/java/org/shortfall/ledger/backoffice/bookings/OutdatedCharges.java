package org.shortfall.ledger.backoffice.bookings;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Charge;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Trade;

/**
 * A charge is reckoned on a quantity of an instrument. So an account is flagged while one of a trade's sorts of charge was stated for
 * another quantity or instrument than stands, or as a percentage for another price.
 */
final class OutdatedCharges {
    record Basis(String instrument, Quantity quantity, long price) {
        static Basis of(Trade figures) {
            return new Basis(figures.instrument(), figures.exactQuantity(), figures.price());
        }
    }

    private final Sections state;
    private final String prefix;

    OutdatedCharges(Sections state, String prefix) {
        this.state = state;
        this.prefix = prefix;
    }

    /** By trade, what this sort was stated for. */
    private Notes<Basis> statedFor(String sort) {
        return new Notes<>(state.reports, sort + " in " + prefix, Basis.class);
    }

    private Notes<Boolean> inPercent(String sort) {
        return new Notes<>(state.reports, sort + " in percent in " + prefix, _ -> new byte[1], _ -> true);
    }

    /** A report of the trade has stated this sort as a percentage. Returns whether it is the first. */
    boolean notePercentage(ExecutionId id, String sort) {
        boolean isFirst = inPercent(sort).of(id) == null;
        if (isFirst) {
            inPercent(sort).put(id, true);
        }
        return isFirst;
    }

    private boolean isOutdated(Basis stated, Trade booked, String sort, List<Charge> charges) {
        boolean isRepriced = stated.price != booked.price();
        if (isRepriced && inPercent(sort).of((ExecutionId) booked.id()) != null) {
            return true;
        }
        // No earlier version noted which charges were percentages.
        long upgradeNs = state.versions.version7SinceNs();
        boolean mayBePercentage = !sort.equals(Charge.INTEREST) && upgradeNs != 0 && booked.timeNs() <= upgradeNs;
        return (!fits(stated, booked) || (isRepriced && mayBePercentage))
                && charges.stream()
                        .anyMatch(each ->
                                each.sort().equals(sort) && each.amount().signum() != 0);
    }

    /** A report that gives the trade these figures has stated these charges, or borne them out by its net amount. */
    void stated(Trade booked, List<Charge> charges, Trade figures) {
        for (String sort : sortsOf(charges)) {
            statedFor(sort).put((ExecutionId) booked.id(), Basis.of(figures));
            compare(booked, sort, charges, figures);
        }
    }

    /** @param first the trade as it stood when the sort was stated, unless that has been noted since */
    void compare(Trade booked, String sort, List<Charge> charges, Trade first) {
        ExecutionId id = (ExecutionId) booked.id();
        Basis stated = requireNonNullElse(statedFor(sort).of(id), Basis.of(first));
        end(id, sort);
        if (isOutdated(stated, booked, sort, charges)) {
            statedFor(sort).put(id, stated);
            state.doubts.raise(
                    state.names.accounts().id(id.account()),
                    StoredReason.of(Reason.Cause.REJECTED_REPORT)
                            .withInput(Phrase.of(Wording.SORT_OF_CHARGE, sort, id))
                            .withDetail(
                                    Wording.CHARGE_IS_OUTDATED,
                                    booked.exactQuantity().abs().toString(),
                                    booked.instrument()));
        }
    }

    private boolean fits(Basis stated, Trade booked) {
        int instrument = state.names.instruments().id(booked);
        return stated.quantity.equals(booked.exactQuantity())
                && (stated.instrument.equals(booked.instrument())
                        || state.names
                                .instruments()
                                .everyMeaning(stated.instrument)
                                .anyMatch(id -> id == instrument));
    }

    /** Follows the first bust of the trade that has these charges. */
    void busted(ExecutionId id, List<Charge> charges) {
        sortsOf(charges).forEach(sort -> end(id, sort));
    }

    private void end(ExecutionId id, String sort) {
        state.doubts.end(
                state.names.accounts().id(id.account()),
                Reason.Cause.REJECTED_REPORT,
                Phrase.of(Wording.SORT_OF_CHARGE, sort, id));
    }

    private static List<String> sortsOf(List<Charge> charges) {
        return charges.stream().map(Charge::sort).distinct().toList();
    }
}
