package org.shortfall.ledger.backoffice.definitions;

import static org.shortfall.ledger.backoffice.definitions.TermColumn.DELIVERABLE;
import static org.shortfall.ledger.backoffice.definitions.TermColumn.LIQUID_QUANTITY;
import static org.shortfall.ledger.backoffice.definitions.TermColumn.MULTIPLIER;
import static org.shortfall.ledger.backoffice.definitions.TermColumn.STRIKE;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Outcome;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Times;

/**
 * Finds what a dated row must not set because of a split or an adjustment. A shard converts the figures that such an action
 * replaced, and takes any others to be in the new shares. The row's {@code stated_at} shows when that would be wrong.
 */
record RowsAcrossSplits(Sections state, long statedNs) {
    /** @param columns those to leave out of the row. If there are none, nothing of it may be applied */
    record Withheld(Set<TermColumn> columns, String reason) {}

    private static final Set<TermColumn> IN_SHARES = Set.of(STRIKE, MULTIPLIER, DELIVERABLE, LIQUID_QUANTITY);

    /** Null if the row can be read as it stands. */
    @Nullable
    Withheld of(Input input, int id, Restatement row) {
        return switch (input) {
            case Instrument terms -> ofTerms(InstrumentChange.of(terms), id, row);
            case InstrumentChange change -> ofTerms(change, id, row);
            case Scenarios _ when hasChangedHands(id, row) -> underOldName(row);
            case Scenarios _
            when row.isNew() || !row.changed().isEmpty() -> inOldShares(id, Set.of(), "the vector of " + row.name());
            default -> null;
        };
    }

    private @Nullable Withheld ofTerms(InstrumentChange cells, int id, Restatement row) {
        if (row.isNew()) {
            String underlying = cells.underlying();
            return underlying == null || cells.kind() == null || !cells.kind().isOption()
                    ? null
                    : inOldShares(state.names.instruments().id(underlying), Set.of(), "the new option " + row.name());
        } else if (hasChangedHands(id, row)) {
            return underOldName(row);
        }
        Conversion latest = state.adjustments.of(id).latestConversion();
        if (latest == null || row.changed().contains(TermColumn.KIND)) {
            return null;
        } else if (latest.effectiveNs() <= statedNs) {
            return replacedQuantity(cells, id);
        }
        Set<TermColumn> columns = TermColumn.where(row.changed(), IN_SHARES::contains);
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
