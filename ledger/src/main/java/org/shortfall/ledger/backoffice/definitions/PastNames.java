package org.shortfall.ledger.backoffice.definitions;

import java.util.concurrent.TimeUnit;
import org.shortfall.ledger.effects.ListedInstrument;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.snapshot.RecentKeys;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Instrument;
import org.shortfall.model.RuleChange;
import org.shortfall.model.naming.OsiSymbol;

/** The names that forgotten contracts had, and those that instruments have given up. Old files and old ticks still use them. */
public final class PastNames {
    private static final String FORMER_SYMBOL = "former symbol";

    /** How long a forgotten contract is known by its name. After that it counts against every name that could be reused. */
    private static final long KEPT_NS = TimeUnit.DAYS.toNanos(7);

    private static final long ANY_NAME = RecentKeys.key();

    /** Former symbols, and the contracts whose expiry does not show that they were forgotten. */
    public final RecentKeys keys = new RecentKeys();

    /** When contracts were forgotten, by name. */
    public final RecentKeys forgotten = new RecentKeys();

    private final Sections state;

    PastNames(Sections state) {
        this.state = state;
    }

    /**
     * The contract is about to be forgotten.
     *
     * @param isKnownByDate whether its expiry alone will keep its terms from being taken again
     */
    void forgotten(int id, boolean isKnownByDate) {
        if (!state.versions.has(RuleChange.CONSISTENT_TERMS)) {
            return;
        }
        Instrument terms = state.instruments.given(id);
        long nowNs = state.calendar.bodyNs();
        if (!isKnownByDate) {
            keys.put(withExpiry(terms), nowNs);
        }
        if (canBeReused(terms.instrument())) {
            long droppedNs = Math.max(
                    forgotten.dropBefore(nowNs - KEPT_NS), forgotten.put(RecentKeys.key(terms.instrument()), nowNs));
            if (droppedNs > keys.timeNs(ANY_NAME)) {
                keys.put(ANY_NAME, droppedNs);
            }
        }
    }

    /** An OSI symbol has its date in it. */
    private static boolean canBeReused(String name) {
        return OsiSymbol.parse(name) == null;
    }

    /** The instrument is about to get another symbol. */
    void renamed(int id) {
        if (state.versions.has(RuleChange.CONSISTENT_TERMS)) {
            keys.put(RecentKeys.key(state.names.instruments().name(id), FORMER_SYMBOL), state.calendar.bodyNs());
        }
    }

    /** Whether these terms of a new instrument may be those of a forgotten contract. */
    boolean mayBeForgotten(Instrument terms) {
        return terms.kind().expires() && keys.has(withExpiry(terms));
    }

    /** The first symbol is known by its id, also if an earlier version changed it. */
    boolean isFormerSymbol(String name, int id) {
        InstrumentNames names = state.names.instruments();
        return !names.name(id).equals(name)
                && (names.spellings().id(name) == id || keys.has(RecentKeys.key(name, FORMER_SYMBOL)));
    }

    /** Whether the instrument has had no tick, and one of this time may be from when a forgotten contract had its name. */
    public boolean isOfForgottenContract(int id, long timeNs) {
        if (forgotten.isEmpty() || state.instruments.latestTick(id).timeNs() != ListedInstrument.NEVER_TICKED) {
            return false;
        }
        String name = state.names.instruments().name(id);
        return timeNs < forgotten.timeNs(RecentKeys.key(name))
                || (timeNs < keys.timeNs(ANY_NAME)
                        && state.instruments.get(id).terms().kind().expires()
                        && canBeReused(name));
    }

    private static long withExpiry(Instrument terms) {
        return RecentKeys.key(terms.instrument(), String.valueOf(terms.expiry()));
    }
}
