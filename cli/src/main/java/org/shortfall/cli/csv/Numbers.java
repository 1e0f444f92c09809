package org.shortfall.cli.csv;

import java.math.BigDecimal;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.shortfall.cli.csv.Spelling.DecimalMark;
import org.shortfall.model.Decimals;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;

/** Reads one file's numbers as people and spreadsheets spell them, and never guesses what 1,234 or 1.234 means. */
final class Numbers {
    private static final int MAX_PLAIN_LENGTH = 18;
    private static final Pattern WITH_POINT = pattern("\\.", ",");
    private static final Pattern WITH_COMMA = pattern(",", "\\.");
    private static final Pattern SIGNED =
            Pattern.compile("(?<before>\\$? ?[-+\u2212(]? ?\\$?) ?(?<digits>[0-9.,].*?) ?\\$?(?<after>[-)]?)");
    private static final Pattern CREDIT_OR_DEBIT = Pattern.compile("(?i)(?<number>.+?)\\h*(?<side>CR|DR|DB)\\.?");

    private final Convention<DecimalMark> mark;
    private final boolean commaSeparated;
    private final Convention<Integer> signOfPurchases = new Convention<>("sign, so may have another side,", null);

    private final AtomicInteger signOfShorts = new AtomicInteger();

    Numbers(@Nullable DecimalMark stated, char separator) {
        this.mark = new Convention<>("decimal mark", stated);
        this.commaSeparated = separator == ',';
    }

    long whole(String column, String text) {
        if (isPlainWhole(text)) {
            return Long.parseLong(text);
        }
        BigDecimal value = count(column, text);
        if (value.stripTrailingZeros().scale() > 0) {
            throw new InvalidInputException("%s '%s' is not a whole number".formatted(column, text));
        }
        if (value.toBigInteger().bitLength() >= Long.SIZE) {
            throw new InvalidInputException("%s '%s' is too large".formatted(column, text));
        }
        return value.longValue();
    }

    BigDecimal count(String column, String text) {
        BigDecimal value = read(column, text, true);
        if (value.scale() < 0) {
            throw new InvalidInputException("%s '%s' may have lost digits: write it in full".formatted(column, text));
        }
        return value;
    }

    /** A statement may mark a credit CR and a debit DR, in place of a sign. */
    BigDecimal money(String column, String text) {
        Matcher entry = isPlain(text) ? null : CREDIT_OR_DEBIT.matcher(text);
        if (entry == null || !entry.matches()) {
            return read(column, text, true);
        }
        BigDecimal value = read(column, entry.group("number"), true);
        if (value.signum() < 0) {
            throw new InvalidInputException("%s '%s' has two signs".formatted(column, text));
        }
        return entry.group("side").equalsIgnoreCase("CR") ? value : value.negate();
    }

    /** See {@link Decimals}. */
    long price(String column, String text) {
        return Decimals.of(column, decimal(column, text));
    }

    BigDecimal decimal(String column, String text) {
        return read(column, text, false);
    }

    /** Whether it has no more than a minus, digits and a point. */
    static boolean isPlain(String text) {
        return isPlainWhole(text) || isPlainWithPoint(text);
    }

    long rate(String column, String text) {
        if (!text.endsWith("%")) {
            return price(column, text);
        }
        String percent = text.replaceFirst("\\h*%$", "");
        return Decimals.of(column, read(column, percent, false).movePointLeft(2));
    }

    /** A file may give a purchase the sign of the holding or that of the cash, but not both. */
    void requireSignOfPurchases(String column, String text, int sign) {
        var _ = signOfPurchases.require(sign, column, text);
    }

    /** Whether the first figure in the column of short positions or of sales had this sign too. */
    boolean isTheSignOfShorts(int sign) {
        return signOfShorts.compareAndSet(0, sign) || signOfShorts.get() == sign;
    }

    static boolean saysCreditOrDebit(String text) {
        return !isPlain(text) && CREDIT_OR_DEBIT.matcher(text).matches();
    }

    boolean needAnotherReading() {
        return mark.wasSettledTooLate();
    }

    /** {@code rarelyThreeDecimals} is for counts and money, where 1,234 in a comma-separated file is thousands. */
    private BigDecimal read(String column, String text, boolean rarelyThreeDecimals) {
        if (isPlainWhole(text)) {
            return BigDecimal.valueOf(Long.parseLong(text));
        }
        if (isPlainWithPoint(text)) {
            mark.require(DecimalMark.POINT, column, text);
            return new BigDecimal(text);
        }
        Matcher parts = SIGNED.matcher(Limits.optionalName(column, text));
        if (!parts.matches()) {
            throw notANumber(column, text);
        }
        String sign = parts.group("before").replace("$", "").strip() + "|" + parts.group("after");
        boolean negative = switch (sign) {
            case "|", "+|" -> false;
            case "-|", "\u2212|", "|-", "(|)" -> true;
            default -> throw notANumber(column, text);
        };
        String digits = parts.group("digits");
        char decimalMark = markOf(column, text, digits, rarelyThreeDecimals) == DecimalMark.POINT ? '.' : ',';
        BigDecimal value = new BigDecimal(withoutGrouping(digits, decimalMark));
        return negative ? value.negate() : value;
    }

    private DecimalMark markOf(String column, String text, String digits, boolean rarelyThreeDecimals) {
        boolean point = WITH_POINT.matcher(digits).matches();
        boolean comma = WITH_COMMA.matcher(digits).matches();
        if (!point && !comma) {
            throw notANumber(column, text);
        }
        if (point != comma) {
            return mark.require(point ? DecimalMark.POINT : DecimalMark.COMMA, column, text);
        }
        boolean hasComma = digits.contains(",");
        if (!hasComma && !digits.contains(".")) {
            return DecimalMark.POINT;
        }
        DecimalMark chosen =
                mark.chooseOr(commaSeparated && (rarelyThreeDecimals || !hasComma) ? DecimalMark.POINT : null);
        if (chosen == null) {
            throw new InvalidInputException(
                    "%s '%s' could be thousands or decimals: give --decimal point or --decimal comma"
                            .formatted(column, text));
        }
        return chosen;
    }

    private static String withoutGrouping(String digits, char decimalMark) {
        StringBuilder plain = new StringBuilder();
        for (int i = 0; i < digits.length(); i++) {
            char c = digits.charAt(i);
            if (c == decimalMark) {
                plain.append('.');
            } else if (Character.isLetterOrDigit(c) || c == '-') {
                plain.append(c);
            }
        }
        return plain.toString();
    }

    private static boolean isPlainWhole(String text) {
        return text.length() <= MAX_PLAIN_LENGTH && isDigits(text, text.startsWith("-") ? 1 : 0, text.length());
    }

    /** The usual spelling, which needs no pattern. Three digits after a point might be a group. */
    private static boolean isPlainWithPoint(String text) {
        int point = text.indexOf('.');
        return text.length() <= MAX_PLAIN_LENGTH
                && text.length() - point != 4
                && isDigits(text, text.startsWith("-") ? 1 : 0, point)
                && isDigits(text, point + 1, text.length());
    }

    private static boolean isDigits(String text, int start, int end) {
        for (int i = start; i < end; i++) {
            if (text.charAt(i) < '0' || text.charAt(i) > '9') {
                return false;
            }
        }
        return start < end;
    }

    /** Groups have three digits, or two before the last as in India. */
    private static Pattern pattern(String decimalMark, String groupMark) {
        String gap = "[\\h'\u2019" + groupMark + "]";
        String grouped = "[1-9][0-9]{0,2}(?:%s[0-9]{3})+|[1-9][0-9]?(?:%s[0-9]{2})+%s[0-9]{3}".formatted(gap, gap, gap);
        return Pattern.compile("(?:(?:[0-9]+|%s)(?:%s[0-9]*)?|%s[0-9]+)(?:[eE][-+]?[0-9]{1,2})?"
                .formatted(grouped, decimalMark, decimalMark));
    }

    private static InvalidInputException notANumber(String column, String text) {
        return new InvalidInputException("%s '%s' is not a number".formatted(column, text));
    }
}
