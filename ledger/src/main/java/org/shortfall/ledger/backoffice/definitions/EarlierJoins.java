package org.shortfall.ledger.backoffice.definitions;

import java.util.List;
import java.util.Set;
import org.shortfall.ledger.backoffice.bookings.Need;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.names.FormerNames.Former;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.SymbolChange;

/**
 * Before version 7, a rename onto a name with a history of its own was stored as a merger was. Such a join counts as a merger until its
 * row is sent again with its type.
 */
record EarlierJoins(Sections state) {
    /** At the upgrade. */
    void noteAll() {
        joins().forEach(join -> note(join.instrument()));
    }

    void note(int absorbed) {
        state.latestTerms.ofInstruments.set(absorbed, Set.of(TermColumn.UNTYPED_JOIN), 1);
    }

    /** Takes a repeat's word for the type of such a join. Returns whether that has made it a rename. */
    boolean settle(SymbolChange repeat, int survivor, Effects effects) {
        Former join = names().formerOwners.of(names().spellings().id(repeat.instrument())).stream()
                .filter(span -> span.buyer() == survivor && isUntyped(span) && isOwnName(span))
                .findFirst()
                .orElse(null);
        if (join == null || repeat.type() == null || wasNameOf(join.instrument(), repeat.newSymbol())) {
            return false;
        }
        state.latestTerms.ofInstruments.set(join.instrument(), Set.of(TermColumn.UNTYPED_JOIN), TermTimes.NEVER);
        if (repeat.type() == SymbolChange.Type.MERGER) {
            return false;
        }
        joins().stream()
                .filter(span -> span.instrument() == join.instrument() && isOwnName(span))
                .toList()
                .forEach(span -> rename(span, effects));
        state.met.add(Need.instrument(join.instrument()));
        return true;
    }

    /** A row between two of the absorbed stock's own names is from before the join. */
    private boolean wasNameOf(int absorbed, String name) {
        return names().formerOwners.of(names().spellings().id(name)).stream()
                .anyMatch(span -> span.isMerger() && span.instrument() == absorbed);
    }

    private void rename(Former span, Effects effects) {
        names().formerOwners.markRenamed(span);
        if (names().meaning(span.spelling()) == span.buyer()
                && !names().formerOwners.endsInMerger(span.spelling())) {
            effects.named(span.spelling(), names().spellings().name(span.spelling()), span.buyer());
        }
    }

    private boolean isUntyped(Former span) {
        return state.latestTerms.ofInstruments.timeNs(span.instrument(), TermColumn.UNTYPED_JOIN) != TermTimes.NEVER;
    }

    /** The name of a stock that the absorbed one had bought stays that of a merged stock. */
    private boolean isOwnName(Former span) {
        List<Former> spans = names().formerOwners.of(span.spelling());
        int place = spans.indexOf(span);
        return place == 0 || !spans.get(place - 1).isMerger();
    }

    private List<Former> joins() {
        return names().formerOwners.mergers();
    }

    private InstrumentNames names() {
        return state.names.instruments();
    }
}
