package org.shortfall.cli.csv;

import java.util.Set;
import java.util.regex.Pattern;
import org.shortfall.model.InvalidInputException;

/** Refuses one file's names and ids if a spreadsheet has taken them for numbers, of which it keeps 15 digits. */
final class Ids {
    private static final int DIGITS_KEPT = 15;
    private static final Set<String> IDS = Set.of("exec_id", "ref_exec_id", "sequence", "fill_sequence");
    private static final Pattern WITH_EXPONENT = Pattern.compile("(?i)[0-9](?:[.,][0-9]+E\\+?|E\\+)[0-9]{2,3}");
    private static final Pattern STILL_GUARDED = Pattern.compile("(?s)[`\"\u2018\u2019\u201C].*|=.*[\"(].*");

    /** One id with all its digits shows that the others have theirs. */
    private final Convention<Boolean> areExact;

    Ids(boolean saidToBeExact) {
        areExact = new Convention<>("number of digits", saidToBeExact ? true : null);
    }

    String whole(String column, String text) {
        if (text.length() > 1
                && Character.isDigit(text.charAt(0))
                && !Character.isDigit(text.charAt(1))
                && WITH_EXPONENT.matcher(text).matches()) {
            throw new InvalidInputException(
                    "%s '%s' was rounded by a spreadsheet: save that column as text".formatted(column, text));
        }
        if (!Character.isLetterOrDigit(text.charAt(0))
                && IDS.contains(column)
                && STILL_GUARDED.matcher(text).matches()) {
            throw new InvalidInputException(
                    "%s '%s' is wrapped for a spreadsheet, and would count as another id: remove the quotes or the formula"
                            .formatted(column, text));
        }
        if (text.length() > DIGITS_KEPT && IDS.contains(column) && text.chars().allMatch(Character::isDigit)) {
            if (text.startsWith("0") || text.chars().skip(DIGITS_KEPT).anyMatch(digit -> digit != '0')) {
                var _ = areExact.require(true, column, text);
            } else if (areExact.chooseOr(null) == null) {
                throw new InvalidInputException(
                        "%s '%s' may have been rounded to %d digits by a spreadsheet: if it is right, give --exact-ids"
                                .formatted(column, text, DIGITS_KEPT));
            }
        }
        return text;
    }

    boolean needAnotherReading() {
        return areExact.wasSettledTooLate();
    }
}
