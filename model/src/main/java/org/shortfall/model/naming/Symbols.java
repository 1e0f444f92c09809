package org.shortfall.model.naming;

import static java.util.Objects.requireNonNullElse;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;

/** The market's names for contracts: {@code CLH7}, {@code ESH7 P5500} and OSI's {@code IBM   270319C00150000}. */
public final class Symbols {
    private static final String MONTH_CODES = "FGHJKMNQUVXZ";
    private static final String FUTURE_FORM = "(?<root>[A-Z0-9]+)(?<month>[" + MONTH_CODES + "])(?<year>[0-9]{1,2})";
    private static final Pattern FUTURE = Pattern.compile(FUTURE_FORM);
    private static final Pattern EXCHANGE_NAME = Pattern.compile(FUTURE_FORM + "(?: [CP][0-9.]+)?");
    private static final Pattern OSI =
            Pattern.compile("(?<root>\\S+?) *(?<date>[0-9]{6})(?<right>[CP])(?<strike>[0-9]{8})");
    private static final DateTimeFormatter OSI_DATE = DateTimeFormatter.ofPattern("uuMMdd", Locale.ROOT);
    private static final long OSI_STRIKE_LIMIT = 100_000 * Decimals.ONE;
    public static final int SHORTEST_OSI = 16;
    private static final int LONGEST_FUTURES_ROOT = 3;
    private static final int LONGEST_OPTIONS_ROOT = 6;

    private Symbols() {}

    /** Whether this is a futures exchange's name for one future or option. */
    public static boolean isExchangeName(String text) {
        return EXCHANGE_NAME.matcher(text).matches();
    }

    public static boolean isOsi(String text) {
        return termsOfOsi(text) != null;
    }

    /** The root in a contract's name of one of these forms. Any other name is its own root. */
    public static String rootOf(String name) {
        return requireNonNullElse(rootOfOption(name), requireNonNullElse(rootOfFuture(name), name));
    }

    static String future(String root, YearMonth month, int yearDigits) {
        String year = String.format(Locale.ROOT, "%04d", month.getYear());
        return root + MONTH_CODES.charAt(month.getMonthValue() - 1) + year.substring(year.length() - yearDigits);
    }

    /** Null if the strike has no such form. */
    static @Nullable String osi(String root, LocalDate expiry, Kind kind, long strike) {
        if (strike <= 0 || strike % OsiSymbol.STRIKE_STEP != 0 || strike >= OSI_STRIKE_LIMIT) {
            return null;
        }
        String bare = withoutPunctuation(root);
        String digits = Long.toString(strike / OsiSymbol.STRIKE_STEP);
        return bare
                + " ".repeat(Math.max(0, LONGEST_OPTIONS_ROOT - bare.length()))
                + OSI_DATE.format(expiry)
                + (kind == Kind.CALL ? "C" : "P")
                + "0".repeat(OsiSymbol.STRIKE_DIGITS - digits.length())
                + digits;
    }

    /** The terms in an OSI symbol, however its root is padded, or null if the name is not one. */
    static @Nullable Description termsOfOsi(String name) {
        Matcher parts = name.length() < SHORTEST_OSI ? null : OSI.matcher(name);
        if (parts == null || !parts.matches()) {
            return null;
        }
        try {
            return new Description(
                    parts.group("root"),
                    parts.group("root"),
                    Set.of(parts.group("right").equals("C") ? Kind.CALL : Kind.PUT),
                    Maturity.on(LocalDate.parse("20" + parts.group("date"), DateTimeFormatter.BASIC_ISO_DATE)),
                    Long.parseLong(parts.group("strike")) * OsiSymbol.STRIKE_STEP);
        } catch (DateTimeException notADate) {
            return null;
        }
    }

    /** The options on BRK.B have the root BRKB. */
    static String withoutPunctuation(String root) {
        return root.replace(".", "").replace("/", "");
    }

    /** Null if the name is not of that form. */
    static @Nullable String rootOfFuture(String name) {
        return root(FUTURE, name);
    }

    /** The root in an option's name of either form, or null. */
    static @Nullable String rootOfOption(String name) {
        String root = name.length() < SHORTEST_OSI ? null : root(OSI, name);
        return root != null || name.indexOf(' ') < 0 ? root : root(EXCHANGE_NAME, name);
    }

    /** Whether the name says that it is of that month, as {@code CLH7}, {@code CL MAR27} and {@code CL-2703} do. */
    static boolean isOfMonth(String name, YearMonth month) {
        Matcher parts = EXCHANGE_NAME.matcher(name);
        if (parts.matches()) {
            return MONTH_CODES.indexOf(parts.group("month")) + 1 == month.getMonthValue()
                    && Integer.toString(month.getYear()).endsWith(parts.group("year"));
        }
        String word = month.getMonth().name().substring(0, 3);
        return name.matches(String.format(
                Locale.ROOT, "(?i).*[ _-](%s[A-Z]*[ _-]?(20)?%ty|(20)?%<ty-?%<tm)([ _-].*)?", word, month.atDay(1)));
    }

    /** As {@code CL0329} and {@code CL2903} do for March 2029. That may be chance, so it only confirms a month. */
    static boolean endsWithDigitsOf(String name, YearMonth month) {
        return name.matches(String.format(Locale.ROOT, ".*(%tm(20)?%<ty|%<ty%<tm)", month.atDay(1)));
    }

    /** A name with a maturity in it has a digit, and is longer than a root. */
    static boolean couldNameAFuture(String name) {
        return FUTURE.matcher(name).matches() || (name.length() > LONGEST_FUTURES_ROOT && hasDigit(name));
    }

    static boolean couldNameAnOption(String name) {
        return name.length() > LONGEST_OPTIONS_ROOT && hasDigit(name);
    }

    private static boolean hasDigit(String name) {
        return name.chars().anyMatch(Character::isDigit);
    }

    private static @Nullable String root(Pattern form, String name) {
        Matcher parts = form.matcher(name);
        return parts.matches() ? parts.group("root") : null;
    }
}
