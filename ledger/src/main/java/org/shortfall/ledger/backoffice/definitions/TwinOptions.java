package org.shortfall.ledger.backoffice.definitions;

import java.util.List;
import org.shortfall.ledger.state.Sections;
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
record TwinOptions(Sections state) {
    /** Follows an instrument's first definition. */
    void defined(int id) {
        if (!state.instruments.isOption(id) || !state.versions.has(RuleChange.EARLY_OSI_SYMBOLS)) {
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
        if (fitting.size() == 1) {
            state.doubts.noteOnHolders(
                    fitting.getFirst(), Reason.Cause.TWIN_OPTION, state.postings.presentNs(), _ -> true, false);
        }
    }

    private boolean answersTo(int option, Instrument underlying, List<String> symbols) {
        Instrument given = state.instruments.given(option);
        Directory alone = Directory.of(List.of(given, underlying));
        return state.names.instruments().namesOf(option).stream().allMatch(name -> OsiSymbol.parse(name) == null)
                && symbols.stream()
                        .anyMatch(symbol -> OsiNames.resolve(symbol, alone).equals(given.instrument()));
    }
}
