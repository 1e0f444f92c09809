package org.shortfall.ledger.backoffice.definitions;

import static org.shortfall.ledger.backoffice.definitions.TermColumn.DELIVERABLE;
import static org.shortfall.ledger.backoffice.definitions.TermColumn.LIQUID_QUANTITY;
import static org.shortfall.ledger.backoffice.definitions.TermColumn.MULTIPLIER;
import static org.shortfall.ledger.backoffice.definitions.TermColumn.STRIKE;

import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.market.prices.SuppliedVectors;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Outcome;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Stated;
import org.shortfall.model.Times;

/**
 * Finds what a dated row must not set because of a split or an adjustment. A shard converts the figures that such an action
 * replaced, and takes any others to be in the new shares. The row's {@code stated_at} shows when that would be wrong.
 */
record RowsAcrossSplits(Sections state, long statedNs) {
    /** @param columns those to leave out of the row. If there are none, nothing of it may be applied */
    record Withheld(Set<TermColumn> columns, String reason) {
        static @Nullable Withheld both(@Nullable Withheld one, @Nullable Withheld other) {
            if (one == null || other == null) {
                return one == null ? other : one;
            }
            Set<TermColumn> all = EnumSet.copyOf(one.columns);
            all.addAll(other.columns);
            return new Withheld(all, one.reason + "; and " + other.reason);
        }
    }

    private static final Set<TermColumn> VOUCHED_PRICE = Set.of(TermColumn.PRICE, TermColumn.GOOD_UNTIL);
    private static final Set<TermColumn> IN_SHARES = Set.of(STRIKE, MULTIPLIER, DELIVERABLE, LIQUID_QUANTITY);

    /** Null if the row can be read as it stands. */
    @Nullable
    Withheld of(Input input, int id, Restatement row) {
        if (statedNs <= 0) {
            return statedNs == Stated.WHEN_SENT && keepsTimes() ? ofEdit(input, id, row) : null;
        }
        return switch (input) {
            case Instrument terms -> ofTerms(InstrumentChange.of(terms), id, row);
            case InstrumentChange change -> ofTerms(change, id, row);
            case Scenarios _ when hasChangedHands(id, row) -> underOldName(row);
            case Scenarios _ when row.isNew() || !row.changed().isEmpty() -> ofVector(id, row);
            default -> null;
        };
    }

    /** A whole row with no time of its own may be from before a split. */
    private @Nullable Withheld ofEdit(Input input, int id, Restatement row) {
        if (!(input instanceof Instrument || input instanceof InstrumentChange)
                || state.adjustments.of(id).splits() == null) {
            return null;
        }
        InstrumentChange cells =
                input instanceof Instrument whole ? InstrumentChange.of(whole) : (InstrumentChange) input;
        if (cells.kind() == null) {
            return replacedQuantity(cells, id);
        }
        return row.changed().contains(TermColumn.PRICE)
                        && !row.changed().contains(TermColumn.KIND)
                        && isMarkedByItsRow(id)
                ? new Withheld(
                        VOUCHED_PRICE,
                        "the price of %s may be from either side of its split: give stated_at".formatted(row.name()))
                : null;
    }

    private @Nullable Withheld ofVector(int id, Restatement row) {
        String what = "the vector of " + row.name();
        long redefinedNs = state.latestTerms.heldNs(state.latestTerms.ofInstruments, id, TermColumn.REDEFINITION);
        if (statedNs < redefinedNs) {
            return new Withheld(
                    Set.of(),
                    "%s%s is from before the option's terms changed at %s"
                            .formatted(Outcome.SUPERSEDED, what, Times.toInstant(redefinedNs)));
        } else if (keepsTimes() && SuppliedVectors.lapseAfter(statedNs) <= state.calendar.bodyNs()) {
            return new Withheld(
                    Set.of(), Outcome.SUPERSEDED + what + " is over 24 hours old, so the model prices the option");
        }
        return inOldShares(id, Set.of(), what);
    }

    private boolean keepsTimes() {
        return state.versions.has(RuleChange.VALUES_KEEP_THEIR_TIMES);
    }

    /** The underlying's name may mean its buyer by now, and a merger's ratio is a split of the target. */
    private @Nullable Withheld ofNewOption(String underlying, Restatement row) {
        InstrumentNames names = state.names.instruments();
        String what = "the new option " + row.name();
        Withheld ofPresent = inOldShares(names.id(underlying), Set.of(), what);
        return ofPresent != null || !keepsTimes()
                ? ofPresent
                : inOldShares(names.idAt(underlying, statedNs), Set.of(), what);
    }

    private @Nullable Withheld ofTerms(InstrumentChange cells, int id, Restatement row) {
        if (row.isNew()) {
            String underlying = cells.underlying();
            return underlying == null || cells.kind() == null || !cells.kind().isOption()
                    ? null
                    : ofNewOption(underlying, row);
        } else if (hasChangedHands(id, row)) {
            return underOldName(row);
        }
        Conversion latest = state.adjustments.of(id).latestConversion();
        if (latest == null || row.changed().contains(TermColumn.KIND)) {
            return null;
        } else if (latest.effectiveNs() <= statedNs) {
            return Withheld.both(replacedQuantity(cells, id), replacedPrice(cells, id, row));
        }
        Set<TermColumn> columns = TermColumn.where(row.changed(), IN_SHARES::contains);
        if (row.changed().contains(TermColumn.PRICE) && isMarkedByItsRow(id)) {
            columns.addAll(TermColumn.where(row.changed(), VOUCHED_PRICE::contains));
        }
        return columns.isEmpty()
                ? null
                : inOldShares(id, columns, "the %s of %s".formatted(TermColumn.labels(columns), row.name()));
    }

    /** A whole split can give one option the symbol that another had before it. */
    private boolean hasChangedHands(int id, Restatement row) {
        InstrumentNames names = state.names.instruments();
        int then = names.idAt(row.name(), statedNs);
        return state.instruments.isListed(then) && names.survivor(then) != id;
    }

    private static Withheld underOldName(Restatement row) {
        return new Withheld(
                Set.of(), Outcome.SUPERSEDED + row.name() + " was another instrument's name at this row's stated_at");
    }

    private @Nullable Withheld inOldShares(int id, Set<TermColumn> columns, String what) {
        Conversion latest = state.adjustments.of(id).latestConversion();
        return latest == null || latest.effectiveNs() <= statedNs
                ? null
                : new Withheld(
                        columns,
                        "%s%s may be in the old shares, as this row's stated_at is before the split or adjustment of %s: state it as of a later time"
                                .formatted(Outcome.SUPERSEDED, what, Times.toInstant(latest.effectiveNs())));
    }

    private boolean isMarkedByItsRow(int id) {
        return keepsTimes() && state.prices.manual.isOpeningPrice(id);
    }

    /** A row from after the split that still has the old shares' price must not vouch for the converted one. */
    private @Nullable Withheld replacedPrice(InstrumentChange cells, int id, Restatement row) {
        Long stated = cells.price();
        long present = state.instruments.given(id).price();
        return stated == null || stated == present || row.changed().contains(TermColumn.PRICE) || !isMarkedByItsRow(id)
                ? null
                : new Withheld(
                        VOUCHED_PRICE,
                        "a split replaced the price %s of %s by %s: give a price of the new shares"
                                .formatted(Decimals.format(stated), cells.instrument(), Decimals.format(present)));
    }

    /** Every shard would convert this figure, although a row from after the split means it in the new shares. */
    private @Nullable Withheld replacedQuantity(InstrumentChange cells, int id) {
        Long stated = cells.liquidQuantity();
        if (stated == null) {
            return null;
        }
        Instrument given = TermColumn.only(Set.of(LIQUID_QUANTITY), cells)
                .applyTo(state.instruments.given(id), state.instruments::defined);
        long converted = state.adjustments
                .inPresentShares(id, given, state.versions.active())
                .liquidQuantity();
        return converted == stated
                ? null
                : new Withheld(
                        Set.of(LIQUID_QUANTITY),
                        "a split replaced the liquid_quantity %d of %s by %d: give that, or any figure that it has not had before a split"
                                .formatted(stated, cells.instrument(), converted));
    }
}
