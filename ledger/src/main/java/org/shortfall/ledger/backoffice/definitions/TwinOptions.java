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
        for (int earlier : state.instruments.twinsOf(id)) {
            if (state.names.instruments().survives(earlier) && stoodInFor(earlier, id)) {
                state.doubts.noteOnHolders(
                        earlier, Reason.Cause.TWIN_OPTION, state.postings.presentNs(), _ -> true, false);
            }
        }
    }

    private boolean stoodInFor(int earlier, int option) {
        Instrument first = state.instruments.given(earlier);
        Instrument underlying = state.instruments.given(state.instruments.underlying(option));
        Directory before = Directory.of(List.of(first, underlying));
        return state.names.instruments().namesOf(earlier).stream().allMatch(name -> OsiSymbol.parse(name) == null)
                && OsiNames.symbolsOf(state.instruments.given(option), underlying).stream()
                        .anyMatch(symbol -> OsiNames.resolve(symbol, before).equals(first.instrument()));
    }
}
