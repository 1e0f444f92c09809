package org.shortfall.ledger.backoffice.bookings;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Limits;
import org.shortfall.model.OrderFill;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Sighting;

/** A TradeID is kept with its instrument as the report spelt it. This finds it under the instrument's other names. */
public record TradeIds(Sections state) {
    /** The same identity with each other name of its instrument. It is empty unless the identity is {@linkplain OrderFill#ofTradeId a TradeID's}. */
    List<ExecutionId> underOtherNames(ExecutionId id) {
        String text = id.execId();
        if (!text.startsWith(OrderFill.BEFORE_TRADE_ID) || !state.versions.has(RuleChange.TRADES_UNDER_ANY_NAME)) {
            return List.of();
        }
        List<ExecutionId> found = new ArrayList<>();
        // The TradeID and the name may each contain the separator, and a leg's number may follow the name.
        int leg = text.lastIndexOf('/');
        for (int at = text.indexOf(OrderFill.AFTER_TRADE_ID);
                at >= 0;
                at = text.indexOf(OrderFill.AFTER_TRADE_ID, at + 1)) {
            int from = at + OrderFill.AFTER_TRADE_ID.length();
            respell(id, from, text.length(), found);
            if (leg > from && text.substring(leg + 1).chars().allMatch(Character::isDigit)) {
                respell(id, from, leg, found);
            }
        }
        return found;
    }

    private void respell(ExecutionId id, int from, int to, List<ExecutionId> found) {
        InstrumentNames names = state.names.instruments();
        String text = id.execId();
        for (String name : names.synonyms(names.spellings().id(text.substring(from, to)))) {
            String other = text.substring(0, from) + name + text.substring(to);
            if (other.length() <= Limits.MAX_NAME_LENGTH) {
                found.add(id.withExecId(other));
            }
        }
    }

    /** The reports that are kept under these identities. A TradeID counts under any name of its instrument. */
    public List<Sighting> sightings(List<ExecutionId> ids) {
        List<Sighting> found = new ArrayList<>();
        for (ExecutionId id : ids) {
            List<Sighting> own = state.reports.sightings(List.of(id));
            (own.isEmpty() ? state.reports.sightings(underOtherNames(id)) : own)
                    .stream()
                            .limit(1)
                            .forEach(seen ->
                                    found.add(new Sighting(id, seen.timeNs(), seen.trade(), seen.correctedNs())));
        }
        return found;
    }
}
