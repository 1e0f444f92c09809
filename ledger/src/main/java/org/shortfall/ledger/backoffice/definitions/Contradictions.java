package org.shortfall.ledger.backoffice.definitions;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.TemporalAdjusters;
import java.util.BitSet;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SettlementTime;
import org.shortfall.model.Version;
import org.shortfall.model.naming.OsiSymbol;

/** Refuses terms that contradict the instrument's own names, or what the shard knows already. Only the deciding shard refuses. */
record Contradictions(Sections state) {
    /** An exchange that closes unexpectedly moves an expiry by this much at most, and the symbol stays. */
    private static final int MOST_DAYS_MOVED = 3;

    private static final Pattern WORD = Pattern.compile("\\p{L}+");

    /** @param old null for a new instrument */
    void checkTerms(Instrument given, @Nullable Instrument old) {
        if (!applies()) {
            return;
        }
        if (old == null) {
            checkSymbol(given.instrument(), given, 0);
            checkSettlementTime(given);
            if (state.expired.pastNames.mayBeForgotten(given)) {
                throw new InvalidInputException(
                        given.instrument()
                                + " has been settled and forgotten. A later contract under its name needs an expiry of its own");
            }
        } else if (given.kind() != old.kind()
                || given.strike() != old.strike()
                || !Objects.equals(given.expiry(), old.expiry())) {
            InstrumentNames names = state.names.instruments();
            names.namesOf(names.id(old.instrument())).forEach(name -> checkSymbol(name, given, MOST_DAYS_MOVED));
        }
    }

    /** An index's options of one day may settle at both ends of it, and a morning's long must not cover an afternoon's short. */
    private void checkSettlementTime(Instrument given) {
        LocalDate expiry = given.expiry();
        int index = given.underlying() == null
                ? Names.UNKNOWN
                : state.names.instruments().id(given.underlying());
        if (!state.versions.has(RuleChange.MIXED_SETTLEMENTS_ARE_STATED)
                || expiry == null
                || !state.instruments.isListed(index)
                || !state.instruments.isIndex(index)) {
            return;
        }
        BitSet ofItsDay = new BitSet();
        state.instruments.forEachOptionOn(
                index,
                other ->
                        ofItsDay.set(other, state.instruments.get(other).terms().expiryDay() == expiry.toEpochDay()));
        ofItsDay.stream().forEach(other -> checkSettlementTimes(given, state.instruments.given(other), expiry));
    }

    private static void checkSettlementTimes(Instrument given, Instrument other, LocalDate expiry) {
        Instrument silent = given.risk().settles() == null ? given : other;
        if (silent.risk().settles() != null) {
            return;
        }
        Instrument second = silent.equals(given) ? other : given;
        // Two roots are how exchanges tell the morning's from the afternoon's.
        String root = rootOf(given.instrument());
        String otherRoot = rootOf(other.instrument());
        boolean haveRoots = root != null && otherRoot != null;
        boolean rootsDiffer = haveRoots && !Objects.equals(root, otherRoot);
        if (second.risk().settles() == SettlementTime.AM) {
            if (!rootsDiffer) {
                throw new InvalidInputException(
                        "%s settles in the morning of that day, so state settles for %s: am or pm"
                                .formatted(second.instrument(), silent.instrument()));
            }
        } else if (haveRoots ? rootsDiffer : mayBeOfTwoSeries(given, other, expiry)) {
            throw new InvalidInputException(
                    "%s and %s have one day and may be of two series, so one may settle in the morning: state settles for the options of both, am or pm"
                            .formatted(other.instrument(), given.instrument()));
        }
    }

    /**
     * For names that are not both OSI symbols. Only a month's third Friday, or the Thursday before a holiday, has two series. The
     * calls or the puts of one series have names that begin with the same word or have none, and no strike twice.
     */
    private static boolean mayBeOfTwoSeries(Instrument one, Instrument other, LocalDate expiry) {
        LocalDate thirdFriday = expiry.with(TemporalAdjusters.dayOfWeekInMonth(3, DayOfWeek.FRIDAY));
        if (one.kind() != other.kind()
                || !(expiry.equals(thirdFriday) || expiry.plusDays(1).equals(thirdFriday))) {
            return false;
        }
        return !firstWord(one.instrument()).equals(firstWord(other.instrument())) || one.strike() == other.strike();
    }

    private static String firstWord(String name) {
        return WORD.matcher(name).results().map(MatchResult::group).findFirst().orElse("");
    }

    private static @Nullable String rootOf(String name) {
        OsiSymbol symbol = OsiSymbol.parse(name);
        return symbol == null ? null : symbol.root().strip();
    }

    /** An earlier version took such terms. A split has its own doubt for a symbol that it left behind. */
    void doubtEarlierTerms() {
        state.instruments.forEachListed(id -> {
            if (!agreesWithItsSymbol(id)
                    && state.names.instruments().survives(id)
                    && !state.adjustments.isSettled(id)
                    && state.adjustments.of(id).splits() == null
                    && !state.doubts.isOnInstrument(id, Reason.Cause.UNADJUSTED_OPTION)) {
                state.doubts.raiseOnInstrument(
                        id, Reason.Cause.UNADJUSTED_OPTION, Phrase.of(Wording.CONTRADICTS_SYMBOL));
            }
        });
    }

    /** Follows a user's change of terms. */
    void endDoubtIfMended(int id) {
        if (state.doubts.onInstruments.has(id, Reason.Cause.UNADJUSTED_OPTION, Wording.CONTRADICTS_SYMBOL)
                && agreesWithItsSymbol(id)) {
            state.doubts.endOnInstrument(id, Reason.Cause.UNADJUSTED_OPTION);
        }
    }

    private boolean agreesWithItsSymbol(int id) {
        OsiSymbol symbol = OsiSymbol.parse(state.names.instruments().name(id));
        return symbol == null || symbol.agreesWith(state.instruments.given(id), MOST_DAYS_MOVED);
    }

    /** The instrument is about to get this name too. */
    void checkName(String name, int id) {
        if (applies()) {
            checkSymbol(name, state.instruments.given(id), MOST_DAYS_MOVED);
        }
    }

    /** A whole definition under a symbol that the instrument has given up may be that of the symbol's next owner. */
    void checkNoFormerSymbol(String name, Instrument sent) {
        int id = state.names.instruments().id(name);
        if (!applies()
                || !state.instruments.isListed(id)
                || sent.kind().isOption()
                || !state.expired.pastNames.isFormerSymbol(name, id)) {
            return;
        }
        Instrument old = state.instruments.given(id);
        Version version = state.versions.active();
        if (!state.adjustments
                .inPresentShares(id, sent.named(old.instrument()).asIn(version), version)
                .equals(old)) {
            throw new InvalidInputException(
                    "%1$s is a former symbol of %2$s. To change its terms, send them under %2$s. To reuse the ticker, define the new listing under a name of its own and change that to %1$s"
                            .formatted(name, old.instrument()));
        }
    }

    private static void checkSymbol(String name, Instrument terms, int daysMoved) {
        OsiSymbol symbol = OsiSymbol.parse(name);
        if (symbol != null) {
            symbol.requireAgreement(terms, daysMoved);
        }
    }

    private boolean applies() {
        return state.versions.has(RuleChange.CONSISTENT_TERMS) && !state.propagation.isTaking();
    }
}
