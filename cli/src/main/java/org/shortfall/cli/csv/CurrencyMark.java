package org.shortfall.cli.csv;

import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.naming.Denomination;

/**
 * A currency's sign or code in a number's cell, as in {@code £10.00}, {@code 10 EUR} or {@code 450p}.
 *
 * @param number the cell without it
 * @param codes what it may stand for, likeliest first
 */
record CurrencyMark(String number, List<String> codes) {
    private static final Map<String, List<String>> SIGNS = Map.of(
            "$", List.of("USD", "CAD", "AUD", "NZD", "HKD", "SGD", "TWD", "MXN", "CLP", "COP", "ARS"),
            "\u00A3", List.of("GBP"),
            "\u20AC", List.of("EUR"),
            "\u00A5", List.of("JPY", "CNY", "CNH"),
            "\u20B9", List.of("INR"),
            "\u20A9", List.of("KRW"));
    private static final Map<String, String> SHORT_CODES =
            Map.of("p", "GBX", "US$", "USD", "C$", "CAD", "CA$", "CAD", "A$", "AUD", "HK$", "HKD", "R$", "BRL");
    private static final Pattern MARK =
            Pattern.compile("\\h*([A-Z]{2}[A-Za-z]|[A-Z]{1,2}\\$|\\p{Sc}|(?<=[0-9 ])p$)\\h*");

    /** Null if the cell has none. */
    static @Nullable CurrencyMark in(String text) {
        if (isBare(text)) {
            return null;
        }
        Matcher mark = MARK.matcher(text);
        if (!mark.find()) {
            return null;
        }
        String before = text.substring(0, mark.start());
        String after = text.substring(mark.end());
        if (hasDigit(before) && hasDigit(after)) {
            return null;
        }
        List<String> signs = SIGNS.get(mark.group(1));
        String code = SHORT_CODES.getOrDefault(mark.group(1), mark.group(1));
        if (signs == null && !isCurrency(Denomination.of(code).currency())) {
            return null;
        }
        return new CurrencyMark(before + after, signs == null ? List.of(code) : signs);
    }

    /** The code that it stands for beside a figure that should be in this currency. */
    String codeNear(String expected) {
        String whole = Denomination.of(expected).currency();
        return codes.contains(whole) ? whole : codes.getFirst();
    }

    private static boolean isCurrency(String code) {
        try {
            return code.equals("CNH") || Currency.getInstance(code) != null;
        } catch (IllegalArgumentException e) {
            return false;
        }
    }

    private static boolean isBare(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) > '9' || text.charAt(i) == '$') {
                return false;
            }
        }
        return true;
    }

    private static boolean hasDigit(String text) {
        return text.chars().anyMatch(Character::isDigit);
    }
}
