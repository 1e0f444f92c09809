package org.shortfall.ledger.legacy;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.TemporalAdjusters;
import java.util.BitSet;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SettlementTime;
import org.shortfall.model.naming.OsiSymbol;

/** Version 5 asks when an index option settles only if the names of that day's options suggest two series. */
public record MixedSettlements(Sections state) {
    private static final Pattern WORD = Pattern.compile("\\p{L}+");

    /** An index's options of one day may settle at both ends of it, and a morning's long must not cover an afternoon's short. */
    public void checkSettlementTime(Instrument given) {
        LocalDate expiry = given.expiry();
        int index = given.underlying() == null
                ? Names.UNKNOWN
                : state.names.instruments().id(given.underlying());
        if (!state.versions.has(RuleChange.MIXED_SETTLEMENTS_ARE_STATED)
                || state.versions.has(RuleChange.INDEX_OPTIONS_STATE_SETTLEMENT)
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
}
