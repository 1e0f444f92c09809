package org.shortfall.fix.reports;

import java.util.Set;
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

    private SecurityKinds() {}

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
        if (code.matches("RF.*|J...[CS].")) {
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

    static Set<Kind> ofPutOrCall(Tags tags, Field field) {
        return switch (tags.text(field)) {
            case "" -> Description.ANY;
            case "0" -> Set.of(Kind.PUT);
            case "1" -> Set.of(Kind.CALL);
            default -> throw tags.invalid(field, "0 or 1");
        };
    }

    static boolean isWarrantOrRight(String type, String cfi) {
        return type.equals("WAR") || type.startsWith("RIGHT") || cfi.startsWith("R");
    }

    /**
     * A warrant or a right is often held as a stock, under a name of its own: with a suffix, Nasdaq's fifth letter, or a
     * number such as an ISIN. Under a plain ticker it must not be booked as that stock.
     */
    static boolean mayNameTheIssuersStock(String name) {
        return name.matches("[A-Z]+") && !name.matches("[A-Z]{4}[WRZ]|[A-Z]+(WS|WT|RT)");
    }
}
