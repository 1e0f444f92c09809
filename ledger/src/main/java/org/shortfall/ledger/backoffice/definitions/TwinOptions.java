package org.shortfall.ledger.backoffice.definitions;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.accounts.NotedDoubt;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Instrument;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.naming.OsiNames;
import org.shortfall.model.naming.OsiSymbol;

/**
 * An OSI symbol, or a report's terms, finds an option of the firm's own naming while that is the only one to fit. Only the definition of a
 * second shows that the first may be another contract, such as an OTC one. Nothing records how its trades named it.
 */
final class TwinOptions {
    private final Sections state;

    /** The terms that each option had before the present body changed its series. It is empty between bodies. */
    private final SortedMap<Integer, Terms> changed = new TreeMap<>();

    TwinOptions(Sections state) {
        this.state = state;
    }

    /** Follows each change to an instrument's terms. */
    void changed(int id, Terms before) {
        if (state.instruments.isOption(id) && !isOfSeries(id, before)) {
            changed.putIfAbsent(id, before);
        }
    }

    /** Changes are compared only now, as a file that moves each strike to its neighbour's makes twins from one row to the next. */
    void finishBody() {
        changed.forEach((id, before) -> {
            if (applies(id)
                    && !isOfSeries(id, before)
                    && state.names.instruments().survives(id)) {
                defined(id);
            }
        });
        changed.clear();
    }

    private boolean hasNewSeries(int id) {
        Terms before = changed.get(id);
        return before != null && !isOfSeries(id, before);
    }

    private boolean isOfSeries(int id, Terms terms) {
        return state.instruments.get(id).terms().isOfOneSeriesWith(terms);
    }

    /** Follows a join. If two twins were one option and no third is left, no trade was booked in the wrong one. */
    void joined(int survivor, Effects effects) {
        InstrumentNames names = state.names.instruments();
        if (applies(survivor) && state.instruments.twinsOf(survivor).stream().noneMatch(names::survives)) {
            effects.toHolders(new BookEffect.JoinedTwins(Set.copyOf(names.namesOf(survivor))));
        }
    }

    private boolean applies(int id) {
        return state.instruments.isOption(id) && state.versions.has(RuleChange.EARLY_OSI_SYMBOLS);
    }

    /** Follows an instrument's first definition. */
    void defined(int id) {
        if (!applies(id)) {
            return;
        }
        List<Integer> twins = state.instruments.twinsOf(id);
        if (twins.isEmpty()) {
            return;
        }
        Instrument underlying = state.instruments.given(state.instruments.underlying(id));
        List<String> symbols = OsiNames.symbolsOf(state.instruments.given(id), underlying);
        // Once two options fit a symbol, it finds neither, so a third shows nothing new.
        List<Integer> fitting = symbols.isEmpty()
                ? List.of()
                : twins.stream()
                        .filter(earlier ->
                                state.names.instruments().survives(earlier) && answersTo(earlier, underlying, symbols))
                        .limit(2)
                        .toList();
        // One that has only just got these terms itself, as in a split, was never found by them.
        if (fitting.size() == 1 && !hasNewSeries(fitting.getFirst())) {
            doubt(fitting.getFirst(), id);
        }
    }

    /** A trade that was meant for the second may have closed a holding of the first, so those who hold none are flagged too. */
    private void doubt(int first, int second) {
        InstrumentNames names = state.names.instruments();
        NotedDoubt doubt = new NotedDoubt(
                Reason.Cause.TWIN_OPTION,
                first,
                names.name(first),
                state.postings.presentNs(),
                state.progress.position(),
                names.name(second));
        state.doubts.noteOnTraders(doubt, state.adjustments.isSettled(first));
    }

    private boolean answersTo(int option, Instrument underlying, List<String> symbols) {
        Instrument given = state.instruments.given(option);
        Directory alone = Directory.of(List.of(given, underlying));
        return state.names.instruments().namesOf(option).stream().allMatch(name -> OsiSymbol.parse(name) == null)
                && symbols.stream()
                        .anyMatch(symbol -> OsiNames.resolve(symbol, alone).equals(given.instrument()));
    }
}
