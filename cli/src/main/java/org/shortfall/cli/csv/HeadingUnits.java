package org.shortfall.cli.csv;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.shortfall.model.InvalidInputException;

/**
 * Reads the units that a heading gives its figures, as in {@code Amount (EUR)}. Units have too many spellings to list, so each word
 * must be a currency or be known to be no unit.
 */
final class HeadingUnits {
    /** Holds the heading's currency among a file's fixed values, for a row that names its own to be checked against. */
    static final String CURRENCY = "the heading's currency";

    /** The columns that are in their row's currency. */
    private static final Set<String> MONEY = setOf("price amount cash plus minus");

    private static final Set<String> FIGURES = setOf("""
            quantity price amount cash plus minus new_quantity new_price new_shares old_shares strike multiplier house_multiplier
            addon_above minimum_equity
            contract_margin spread_margin liquid_quantity underlying_price long_rate short_rate option_rate addon_rate move_down
            move_up max_move leverage offset volatility interest_rate yield down5 down4 down3 down2 down1 up1 up2 up3 up4 up5""");

    private static final Set<String> PLAIN = setOf("""
            $ account accrued actual adj adjusted addon amount amt at available average avg bal balance beginning book bought
            buy carried cash change clean close closing contract contracts corrected cost count credit credits cum current
            date day debit debits deposit deposits div dividend dollar dollars down end ending eod exec executed execution
            exercise face factor fill filled final gross held holding holdings house implied in initial interest last ledger
            leverage liquid long maint maintenance margin mark market max mid minus mkt move movement mult multiplier net new
            no nominal num number of official offset old open opening option order orig original out paid par payment plus point
            pos position positions prc price principal px qty quantity rate received sell sett settle settled settlement share
            shares short shs signed size sold spot spread strike sum top total trade traded transaction txn underlying unit units
            up usd val value vol volatility volume withdrawal withdrawals yield""");

    /** These are currencies only in capitals. */
    private static final Set<String> ENGLISH = setOf("all top try cup std");

    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{M}\\p{N}]+\\$?|[\\p{Sc}\\p{So}%\u2030]");
    private static final Pattern BETWEEN_PARTS =
            Pattern.compile("(?<=\\p{Ll})(?=\\p{Lu})|(?<=\\p{Lu})(?=\\p{Lu}\\p{Ll}{2})|(?<=\\p{L}{3})(?=\\$)");

    /** Their first words make units elsewhere, as in {@code T EUR} or {@code per contract}. */
    private static final Pattern PLAIN_PHRASE = Pattern.compile("(?i)^[TC]\\.\\h*price|per[\\h_]*(?:share|unit)");

    private HeadingUnits() {}

    private static Set<String> setOf(String words) {
        return Set.of(words.split("\\s+"));
    }

    /**
     * The currency of every row, if a heading names it.
     *
     * @param plainWords those that the user has said are no units
     */
    static Optional<String> currencyIn(List<String> headings, Map<String, Integer> columns, List<String> plainWords) {
        Optional<String> currency = Optional.empty();
        for (Map.Entry<String, Integer> column : new TreeMap<>(columns).entrySet()) {
            if (!FIGURES.contains(column.getKey())) {
                continue;
            }
            String heading = headings.get(column.getValue());
            for (String unit : currenciesIn(heading, column.getKey(), plainWords)) {
                CurrencyMark mark = CurrencyMark.in(unit);
                if (mark == null
                        || currency.map(other -> !mark.codes().contains(other))
                                .orElse(mark.codes().size() > 1)) {
                    throw new InvalidInputException("column '" + heading
                            + "' leaves the currency unclear: take it out of the heading, and give each row its own");
                }
                currency = currency.or(() -> Optional.of(mark.codes().getFirst()));
            }
        }
        return currency;
    }

    /** Its codes and then its signs, if the column is money. Refuses any other word that may be a unit. */
    private static List<String> currenciesIn(String heading, String column, List<String> plainWords) {
        List<String> currencies = new ArrayList<>();
        Set<String> unknown = new LinkedHashSet<>();
        for (String word : wordsOf(heading, column)) {
            if (plainWords.stream().anyMatch(word::equalsIgnoreCase)) {
                continue;
            }
            for (String part : partsOf(word)) {
                if (isCurrency(part) && MONEY.contains(column)) {
                    currencies.add(part);
                } else if (!isPlain(part) && !suits(part, column)) {
                    unknown.add(word);
                }
            }
        }
        if (!unknown.isEmpty()) {
            throw new InvalidInputException(
                    ("column '%s' leaves it unclear whether it is scaled, or in another unit. If so,"
                                    + " give its figures in full, and any currency as a code. If not, give --plain-words '%s'")
                            .formatted(heading, String.join(",", unknown)));
        }
        currencies.sort(Comparator.comparing(HeadingUnits::isSign));
        return currencies;
    }

    /** Of our own name for the column, however it is spaced, only the signs are left. */
    private static List<String> wordsOf(String heading, String column) {
        boolean isOurName = Columns.alike(heading, column);
        return WORD.matcher(PLAIN_PHRASE.matcher(heading).replaceAll(" "))
                .results()
                .map(MatchResult::group)
                .filter(word -> !isOurName || !Character.isLetterOrDigit(word.charAt(0)))
                .toList();
    }

    /** Parts it where its case changes, as in {@code JPYAmount}, and writes its codes in capitals. */
    private static List<String> partsOf(String word) {
        return BETWEEN_PARTS
                .splitAsStream(word)
                .map(part -> isCode(part) || ENGLISH.contains(part.toLowerCase(Locale.ROOT))
                        ? part
                        : part.toUpperCase(Locale.ROOT))
                .toList();
    }

    /** A bond's price is a percentage, and its quantity is a sum of money. */
    private static boolean suits(String unit, String column) {
        return column.endsWith("price") ? unit.equals("%") : column.endsWith("quantity") && isCurrency(unit);
    }

    /** Plain words may be run together, as in {@code NETAMOUNT}. */
    private static boolean isPlain(String word) {
        String lower = word.toLowerCase(Locale.ROOT);
        BitSet ends = new BitSet();
        ends.set(0);
        for (int from = 0; from >= 0; from = ends.nextSetBit(from + 1)) {
            for (String plain : PLAIN) {
                if (lower.startsWith(plain, from)) {
                    ends.set(from + plain.length());
                }
            }
        }
        return ends.get(lower.length());
    }

    /** A dollar sign says only that the figures are money. */
    private static boolean isCurrency(String word) {
        return !word.equals("$") && (isSign(word) || isCode(word));
    }

    private static boolean isSign(String word) {
        return Character.getType(word.codePointAt(0)) == Character.CURRENCY_SYMBOL;
    }

    private static boolean isCode(String word) {
        CurrencyMark mark = CurrencyMark.in(word);
        return mark != null && mark.number().isEmpty();
    }
}
