package org.shortfall.ledger.backoffice.splits;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.backoffice.bookings.Need;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Instrument;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.naming.OsiNames;
import org.shortfall.model.naming.OsiSymbol;

/**
 * Renames an option whose terms have changed. An OSI symbol states the old terms, which the market gives to another
 * contract, so the option loses it. Any other old name stays as an alias.
 */
public record OptionSymbols(Sections state, Effects effects) {
    public boolean canBeRenamed(int id) {
        return state.versions.has(RuleChange.RENAMED_BY_SPLITS)
                && state.instruments.isListed(id)
                && state.instruments.isOption(id)
                && names().namesOf(id).stream().anyMatch(name -> OsiSymbol.parse(name) != null);
    }

    /** Each of the option's names that must change, with its successor. */
    Map<String, String> changes(int option, long strike, @Nullable String newSymbol) {
        OsiSymbol stated = newSymbol == null ? null : OsiSymbol.parse(newSymbol);
        Map<String, String> changes = new LinkedHashMap<>();
        for (String name : names().namesOf(option)) {
            OsiSymbol old = OsiSymbol.parse(name);
            if (newSymbol != null && name.equals(names().name(option))) {
                changes.put(name, newSymbol);
            } else if (old != null) {
                changes.put(
                        name,
                        (stated == null ? old : old.withRootOf(stated))
                                .withStrike(strike)
                                .toString());
            }
        }
        changes.entrySet().removeIf(change -> change.getKey().equals(change.getValue()));
        return changes;
    }

    /** Another instrument that has one of the new names, or {@link Names#UNKNOWN}. */
    int rival(int option, Map<String, String> changes) {
        return changes.values().stream()
                .mapToInt(names()::id)
                .filter(id -> id != option && state.instruments.isListed(id))
                .findFirst()
                .orElse(Names.UNKNOWN);
    }

    /** @param since the option's trades that are dated at the effective time or later, and were booked before it */
    void rename(int option, Map<String, String> changes, long effectiveNs, List<RecentFills.Trade> since) {
        boolean hasSpans = state.versions.has(RuleChange.NAMES_HAVE_SPANS);
        long position = hasSpans ? state.progress.position() : 0;
        changes.forEach((old, successor) -> {
            int spelling = names().spellings().intern(successor);
            state.met.add(Need.instrument(names().meaning(spelling)));
            if (names().meaning(spelling) != option) {
                doubtIfQuoteWentAstray(option, successor, effectiveNs);
                names().setMeaning(spelling, option);
                effects.named(spelling, successor, option);
                if (hasSpans) {
                    names().beginSpan(spelling, effectiveNs, position);
                }
            }
            if (old.equals(names().name(option))) {
                names().setSymbol(option, spelling);
                state.doubts.renamed(option);
            }
        });
        List<String> lost = new ArrayList<>();
        for (String old : changes.keySet()) {
            int spelling = names().spellings().id(old);
            boolean isLost = OsiSymbol.parse(old) != null && !changes.containsValue(old);
            if (isLost || hasSpans) {
                names().endSpan(spelling, effectiveNs, position);
            }
            if (isLost) {
                lost.add(old);
                names().free(spelling);
                effects.named(spelling, old, names().meaning(spelling));
            }
        }
        if (!lost.isEmpty()) {
            state.owedTerms.renamed(option);
            doubtWhatCameFirst(option, lost.getFirst(), effectiveNs, since);
            if (hasSpans) {
                state.renamedQuotes.watchOldOwner(option, lost.getFirst(), effectiveNs);
            }
        }
    }

    /** An earlier version gave a renamed option its new OSI symbols for all time. */
    void dateEarlierRenamings() {
        state.adjustments
                .all()
                .forEach((option, adjustment) -> adjustment.conversions().reversed().stream()
                        .map(conversion -> names().formerOwners.ofInstrument(option, conversion.effectiveNs() - 1))
                        .filter(lost -> lost != null && lost.buyer() == Names.UNKNOWN)
                        .findFirst()
                        .ifPresent(lost -> names().spellingsOf(option).stream()
                                .filter(spelling ->
                                        OsiSymbol.parse(names().spellings().name(spelling)) != null)
                                .sorted()
                                .forEach(spelling -> names().beginSpan(spelling, lost.untilNs(), 0))));
    }

    /** What came under the old name since the effective time was about another contract. */
    private void doubtWhatCameFirst(int option, String old, long effectiveNs, List<RecentFills.Trade> since) {
        doubtTradesAs(option, old, since);
        if (state.instruments.latestTick(option).timeNs() >= effectiveNs) {
            state.doubts.raiseOnInstrument(option, Reason.Cause.LATE_SPLIT, Phrase.of(Wording.QUOTED_AS, old));
        }
    }

    /** An option of the firm's own naming loses no name, but these trades may have found it by terms that it no longer had. */
    void doubtTradesByOldTerms(List<RecentFills.Trade> since) {
        if (!state.versions.has(RuleChange.LATE_ACTIONS_DOUBT_TRADES_BY_TERMS)) {
            return;
        }
        since.stream()
                .filter(trade -> state.instruments.isOption(trade.instrument()))
                .collect(Collectors.groupingBy(RecentFills.Trade::instrument, TreeMap::new, Collectors.toList()))
                .forEach((option, trades) -> lostTerms(option)
                        .ifPresent(symbol -> trades.forEach(trade -> state.doubts.raise(
                                trade.account(),
                                StoredReason.of(Reason.Cause.LATE_SPLIT)
                                        .withInstrument(names().name(option))
                                        .withDetail(Wording.TRADED_BY_OLD_TERMS, symbol)))));
    }

    /** The symbol that found the option by its terms until its latest conversion, and no longer does. */
    private Optional<String> lostTerms(int option) {
        Instrument underlying = state.instruments.given(state.instruments.underlying(option));
        Instrument before = state.adjustments.of(option).conversions().getLast().before();
        List<String> present = OsiNames.symbolsOf(state.instruments.given(option), underlying);
        return OsiNames.symbolsOf(before, underlying).stream()
                .filter(symbol -> !canBeRenamed(option) && !present.contains(symbol))
                .findFirst();
    }

    /** A quote that reached the name's last owner since the effective time was for this option, which therefore lacks it. */
    private void doubtIfQuoteWentAstray(int option, String name, long effectiveNs) {
        int former = names().idAt(name, effectiveNs - 1);
        if (state.versions.has(RuleChange.ACTIONS_IN_ANY_ORDER)
                && former != option
                && state.instruments.isListed(former)
                && state.doubts.isOnInstrument(former, Reason.Cause.LATE_SPLIT)
                && state.instruments.latestTick(former).timeNs() >= effectiveNs) {
            state.doubts.raiseOnInstrument(option, Reason.Cause.LATE_SPLIT, Phrase.of(Wording.QUOTE_WENT_ASTRAY, name));
        }
    }

    public void doubtTradesAs(int instrument, String old, List<RecentFills.Trade> trades) {
        trades.forEach(trade -> doubtTradeAs(instrument, old, trade.account()));
    }

    public void doubtTradeAs(int instrument, String old, int account) {
        StoredReason reason = StoredReason.of(Reason.Cause.LATE_SPLIT).withInstrument(names().name(instrument));
        state.doubts.raise(account, reason.withDetail(Wording.TRADED_AS, old));
    }

    private InstrumentNames names() {
        return state.names.instruments();
    }
}
