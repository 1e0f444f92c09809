package org.shortfall.fix.reports;

import java.time.LocalDate;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.naming.Description;

/** The kinds of instrument that FIX's codes allow. A code that is not known may be a swap's or a loan's, and is refused. */
final class SecurityKinds {
    private static final Set<Kind> STOCK = Set.of(Kind.STOCK);
    private static final Set<Kind> BOND = Set.of(Kind.BOND);
    private static final Set<Kind> FUTURE = Set.of(Kind.FUTURE);
    private static final Set<Kind> PREFERRED = Set.of(Kind.STOCK, Kind.BOND);
    private static final Set<String> BOND_TYPES = Set.of(
            "ABS BOND CB CD CMBS CMO CORP CP EUCORP EUSOV FAC FADN FRN GO GOVT MBS MTN MUNI REV SUPRA TBILL TBOND TCAL TINT TIPS TNOTE TPRN UST USTB YANK"
                    .split(" ", -1));
    private static final String OUTRIGHT = "an outright trade in a stock, bond, currency, future or listed option";

    /** The longest regular settlement, T+5, across a week of holidays. */
    private static final int MOST_DAYS_TO_SETTLE = 14;

    private static final Predicate<String> FINANCING =
            matching("(?i)(.*[^a-z])?(cfd|trs|repo|repurchase|secloan|buysell)([^a-z].*)?");
    private static final Set<String> FUNDS_AND_HYBRIDS = Set.of("ETF", "ETN", "MF", "PS");
    private static final Predicate<String> NAME_WHEN_ISSUED = matching(".*[. ]WI");
    private static final Predicate<String> DEFERRED = matching("(?i)wi|when.?issued|tba|(.* )?(swap|forward)");
    private static final Predicate<String> FORWARD_SETTLEMENT = matching("[678B]|[WMY][0-9]+|D[0-9]{2,}");
    private static final Predicate<String> BET = matching("RF.*|J...[CS].");
    private static final Predicate<String> TICKER = matching("[A-Z]+");
    private static final Predicate<String> WARRANTS_TICKER = matching("[A-Z]{4}[WRZ]|[A-Z]+(WS|WT|RT)");

    private static final Predicate<String> PREFERRED_TICKER = matching("[A-Z]{4}[G-PZ]|[A-Z]+PR[A-Z]?");
    private static final Predicate<String> PREFERRED_CFI = matching("E[PFR].*");

    /** Convertibles, bonds with warrants, medium-term notes, and municipal, mortgage-backed and asset-backed bonds. */
    private static final Predicate<String> UNLISTED_DEBT = matching("D[CWTNGA].*");

    private SecurityKinds() {}

    private static Predicate<String> matching(String pattern) {
        return Pattern.compile(pattern).asMatchPredicate();
    }

    /** Refuses a report whose subtype, product or settlement shows that it is no plain trade in one of these kinds. */
    static void requirePlain(Tags report, InstrumentFields block, String name, Set<Kind> kinds, LocalDate tradeDate) {
        String subtype = report.first(block.subtype());
        if (FINANCING.test(subtype)) {
            throw report.invalid(block.subtype(), OUTRIGHT);
        }
        // 1 is a contract for difference, and 2 a total return swap.
        if (report.states(Field.BOOKING_TYPE)) {
            throw report.invalid(Field.BOOKING_TYPE, OUTRIGHT);
        }
        // A future or an option gives its underlying's product, and may give its expiry as its settlement.
        boolean isContract = Description.CONTRACTS.containsAll(kinds);
        boolean isFundOrHybrid = FUNDS_AND_HYBRIDS.contains(report.first(block.type()));
        Set<Kind> ofProduct = switch (isContract || isFundOrHybrid ? "" : report.first(block.product())) {
            case "1", "3", "6", "10", "11" -> BOND;
            case "2", "4" -> Set.of(Kind.FX);
            case "5" -> STOCK;
            case "8", "13" -> Set.of();
            default -> kinds;
        };
        if (kinds.stream().noneMatch(ofProduct::contains)) {
            throw report.invalid(block.product(), "that of an outright trade in " + name);
        }
        if (kinds.equals(Set.of(Kind.FX))) {
            requireAgainstDollars(report, block.settlCurrency(), name);
        }
        if (isContract || NAME_WHEN_ISSUED.test(name)) {
            return;
        }
        if (DEFERRED.test(subtype)) {
            throw report.invalid(block.subtype(), OUTRIGHT);
        }
        // Many senders call any settlement on a stated date a future one, so the date decides.
        boolean isDated = report.first(block.settlDate()).startsWith("2");
        String settlement = report.first(block.settlType());
        if (isDated ? settlement.equals("7") : FORWARD_SETTLEMENT.test(settlement)) {
            throw report.invalid(block.settlType(), "a regular settlement");
        }
        if (isDated && report.date(block.settlDate()).orElseThrow().isAfter(tradeDate.plusDays(MOST_DAYS_TO_SETTLE))) {
            throw report.invalid(block.settlDate(), "within " + MOST_DAYS_TO_SETTLE + " days of the trade");
        }
    }

    /** A currency is marked in dollars, so a rate against another is not its price. Some senders repeat the one that is traded. */
    static void requireAgainstDollars(Tags report, Field field, String name) {
        String paid = report.text(field).toUpperCase(Locale.ROOT);
        if (!paid.isEmpty() && !paid.equals(Instrument.BASE_CURRENCY) && !name.startsWith(paid)) {
            throw report.invalid(field, Instrument.BASE_CURRENCY + ", in which " + name + " is priced");
        }
    }

    static Set<Kind> ofType(Tags tags, Field field) {
        String type = tags.text(field);
        return switch (type) {
            case "", "?", "NONE", "MLEG", "WAR", "RIGHT", "RIGHTS" -> Description.ANY;
            case "CS", "ETF", "MF", "ADR", "ETN", "REIT", "EQ", "EQUITY", "STK" -> STOCK;
            case "PS" -> PREFERRED;
            case "FOR", "FXSPOT", "CASH" -> Set.of(Kind.FX);
            case "FUT", "FWD", "FORWARD", "FXFWD", "FXNDF" -> FUTURE;
            case "OPT", "OOF", "OOP", "OOC" -> Description.OPTIONS;
            default -> {
                if (!BOND_TYPES.contains(type)) {
                    throw tags.invalid(field, OUTRIGHT);
                }
                yield BOND;
            }
        };
    }

    /** ISO 10962: the first letter is the category, and the second the group. */
    static Set<Kind> ofCfi(Tags tags, Field field) {
        String code = tags.text(field);
        if (code.startsWith("OC") || code.startsWith("OP")) {
            return Set.of(code.startsWith("OC") ? Kind.CALL : Kind.PUT);
        }
        // Contracts for difference and spread bets are filed as rights or forwards.
        if (BET.test(code)) {
            throw tags.invalid(field, OUTRIGHT);
        }
        return switch (code.isEmpty() ? 'X' : code.charAt(0)) {
            case 'E' -> code.startsWith("ES") ? STOCK : PREFERRED;
            case 'C' -> STOCK;
            // Exchange-traded notes are debt, and are held as stock.
            case 'D' -> code.startsWith("DB") || code.startsWith("DY") ? BOND : PREFERRED;
            case 'F', 'J' -> FUTURE;
            case 'O' -> Description.OPTIONS;
            case 'X', 'R', 'I', 'M', 'T' -> Description.ANY;
            default -> throw tags.invalid(field, OUTRIGHT);
        };
    }

    /** The kinds of contract that a summary says that it is in. Any kind if it says nothing of the sort. */
    static Set<Kind> ofContracts(Tags summary) {
        String type = summary.first(Field.SECURITY_TYPE);
        String code = summary.first(Field.CFI_CODE);
        if (type.equals("FUT") || code.startsWith("F")) {
            return FUTURE;
        }
        return type.equals("OPT") || type.equals("OOF") || code.startsWith("O") ? Description.OPTIONS : Description.ANY;
    }

    static Set<Kind> ofPutOrCall(Tags tags, Field field) {
        return switch (tags.text(field)) {
            case "" -> Description.ANY;
            case "0" -> Set.of(Kind.PUT);
            case "1" -> Set.of(Kind.CALL);
            default -> throw tags.invalid(field, "0 or 1");
        };
    }

    /** Preferred shares and exchange-traded notes are held as stock under names of their own, and never as their issuer's common stock. */
    static boolean isHeldAsNoStock(String type, String cfi, String name) {
        if (cfi.startsWith("D")) {
            return !type.equals("ETN") && !type.equals("ETF") && (UNLISTED_DEBT.test(cfi) || TICKER.test(name));
        }
        return (type.equals("PS") || PREFERRED_CFI.test(cfi)) && TICKER.test(name) && !PREFERRED_TICKER.test(name);
    }

    static boolean isWarrantOrRight(String type, String cfi) {
        return type.equals("WAR") || type.startsWith("RIGHT") || cfi.startsWith("R");
    }

    /**
     * A warrant or a right is often held as a stock, under a name of its own: with a suffix, Nasdaq's fifth letter, or a
     * number such as an ISIN. Under a plain ticker it must not be booked as that stock.
     */
    static boolean mayNameTheIssuersStock(String name) {
        return TICKER.test(name) && !WARRANTS_TICKER.test(name);
    }
}
