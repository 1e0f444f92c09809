package org.shortfall.ledger.backoffice.bookings;

import java.util.stream.IntStream;
import org.shortfall.ledger.backoffice.definitions.PastMeanings;
import org.shortfall.ledger.backoffice.splits.Arrivals;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Delivery;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Trade;
import org.shortfall.model.naming.OsiNames;
import org.shortfall.protocol.NameSpace;

/**
 * A sender replaces an OSI symbol with the name of its option only once that is defined. So an input that came earlier was saved, and waits,
 * under a symbol that never becomes a name. No alias is made of it, since a name must mean the same in every shard.
 */
public record EarlySymbols(Sections state) {
    /** The undefined names that a sender would now replace with this option's, in an input of this time. */
    IntStream of(int option, long timeNs) {
        if (!state.instruments.isListed(option)
                || !state.instruments.isOption(option)
                || !state.versions.has(RuleChange.EARLY_OSI_SYMBOLS)) {
            return IntStream.empty();
        }
        InstrumentNames names = state.names.instruments();
        Instrument then = new PastMeanings(state).termsAt(option, state.instruments.given(option), timeNs);
        if (!then.kind().isOption()) {
            return IntStream.empty();
        }
        Arrivals.FormerStock former = state.arrivals.formerStockOf(option);
        int stock =
                former != null && timeNs < former.untilNs() ? former.stock() : state.arrivals.stockAt(option, timeNs);
        return OsiNames.symbolsOf(then, state.instruments.given(stock)).stream()
                .mapToInt(symbol -> names.idAt(symbol, timeNs))
                .filter(id -> id >= 0 && !state.instruments.isListed(id));
    }

    /** Whether one of two reports names an option, and the other has such a symbol of it. */
    boolean areOne(Trade first, Trade second) {
        int one = state.names.instruments().id(first);
        int other = state.names.instruments().id(second);
        return of(one, first.timeNs()).anyMatch(id -> id == other)
                || of(other, first.timeNs()).anyMatch(id -> id == one);
    }

    /** Files under an option that has just been defined, and under its name, whatever waits under such a symbol of it. Says whether any did. */
    public boolean refile(Need met) {
        if (state.suspense.size() == 0
                || met.space() != NameSpace.INSTRUMENT
                || state.adjustments.of(met.id()).splits() != null) {
            return false;
        }
        boolean any = false;
        for (int symbol : of(met.id(), Long.MAX_VALUE).toArray()) {
            if (state.suspense.waitingFor(Need.instrument(symbol)).isEmpty() || fitsAnother(symbol, met.id())) {
                continue;
            }
            for (Suspense.Waiting waiting : state.suspense.release(Need.instrument(symbol))) {
                Input named = named(waiting.input(), met.id());
                state.suspense.add(waiting.position(), named, named.equals(waiting.input()) ? waiting.need() : met);
                any |= !named.equals(waiting.input());
                if (named instanceof Trade trade) {
                    keepAnew(trade);
                }
            }
        }
        return any;
    }

    /** A sender leaves a symbol as it is if it fits two options, and so must the shard. */
    private boolean fitsAnother(int symbol, int option) {
        return state.instruments.twinsOf(option).stream()
                .anyMatch(other -> state.names.instruments().survives(other)
                        && of(other, Long.MAX_VALUE).anyMatch(id -> id == symbol));
    }

    /** A bust or correction must find the trade in the option. A numbered fill is kept only from its first amendment. */
    private void keepAnew(Trade trade) {
        if (state.reports.get(trade.id()) instanceof Kept.Root root) {
            state.reports.put(
                    trade.id(),
                    root.rank().depth() > 0 ? new Kept.Root(root.original(), trade, root.rank()) : Kept.Root.of(trade));
        }
    }

    private Input named(Input input, int option) {
        String name = state.names.instruments().name(option);
        return switch (input) {
            case Trade it -> it.corrected(name, it.exactQuantity(), it.price());
            case OpeningPosition it ->
                new OpeningPosition(it.account(), it.book(), name, it.exactQuantity(), it.price());
            case Delivery it ->
                new Delivery(it.source(), it.sequence(), it.account(), it.book(), name, it.contracts(), it.timeNs());
            default -> input;
        };
    }
}
