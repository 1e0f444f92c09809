package org.shortfall.ledger.backoffice.definitions;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Instrument;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SettlementTime;
import org.shortfall.model.Validator;
import org.shortfall.model.naming.OsiSymbol;

/**
 * Flags the index options that were accepted without {@code settles}. They are margined as if they settled in the afternoon, so
 * one that settles in the morning could cover a short that outlives it.
 */
record UnstatedSettlements(Sections state) {
    private static final Reason.Cause CAUSE = Reason.Cause.UNADJUSTED_OPTION;

    private record Day(int index, long expiryDay) {}

    /** The options of one series settle at one time. */
    private record Series(String name, boolean isMorning) {}

    /** Runs at the upgrade, as earlier versions did not ask every index option. */
    void doubtStored() {
        Map<Day, List<Integer>> byDay = new LinkedHashMap<>();
        state.instruments.forEachListed(id -> {
            if (isLiveIndexOption(id)) {
                byDay.computeIfAbsent(dayOf(id), _ -> new ArrayList<>()).add(id);
            }
        });
        byDay.values().forEach(this::doubtIfMixed);
    }

    /** Follows a new option, or a new expiry, which may join options from before the upgrade on their day. */
    void joined(int id) {
        if (applies() && state.versions.upgrade().isPresent() && isLiveIndexOption(id)) {
            Day day = dayOf(id);
            List<Integer> options = new ArrayList<>();
            state.instruments.forEachOptionOn(day.index, other -> {
                if (dayOf(other).equals(day) && isLiveIndexOption(other)) {
                    options.add(other);
                }
            });
            doubtIfMixed(options.stream().sorted().toList());
        }
    }

    /** Also for terms that have waited in suspense, which were accepted before their underlying was known to be an index. */
    void doubtIfUnstated(int id) {
        if (applies() && isUnstated(id) && !state.doubts.isOnInstrument(id, CAUSE)) {
            state.doubts.raiseOnInstrument(id, CAUSE, Phrase.of(Wording.NEEDS_SETTLES));
        }
    }

    /** Follows a user's change of terms. */
    void endDoubtIfStated(int id) {
        if (state.doubts.onInstruments.has(id, CAUSE, Wording.NEEDS_SETTLES) && !isUnstated(id)) {
            state.doubts.endOnInstrument(id, CAUSE);
        }
    }

    /** The time of day changes no figure while all the options of a day are of one series. */
    private void doubtIfMixed(List<Integer> ofOneDay) {
        if (ofOneDay.stream().map(this::seriesOf).distinct().limit(2).count() > 1) {
            ofOneDay.forEach(this::doubtIfUnstated);
        }
    }

    /** Only an OSI root shows that two options are of one series. */
    private Series seriesOf(int id) {
        Instrument terms = state.instruments.given(id);
        OsiSymbol symbol = OsiSymbol.parse(terms.instrument());
        return new Series(
                symbol == null ? terms.instrument() : symbol.root().strip(),
                terms.risk().settles() == SettlementTime.AM);
    }

    private boolean isUnstated(int id) {
        Instrument terms = state.instruments.given(id);
        String underlying = terms.underlying();
        return Validator.lacksSettlementTime(terms, underlying == null ? null : state.instruments.defined(underlying));
    }

    private boolean isLiveIndexOption(int id) {
        return state.instruments.isOption(id)
                && state.instruments.isIndex(state.instruments.get(id).terms().underlying())
                && state.names.instruments().survives(id)
                && !state.adjustments.isSettled(id);
    }

    private Day dayOf(int option) {
        Terms terms = state.instruments.get(option).terms();
        return new Day(terms.underlying(), terms.expiryDay());
    }

    private boolean applies() {
        return state.versions.has(RuleChange.INDEX_OPTIONS_STATE_SETTLEMENT);
    }
}
