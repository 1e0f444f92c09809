package org.shortfall.cli.csv;

import java.time.LocalTime;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * What the user has said about a file's numbers and times. Whatever is null, the file itself must make plain.
 *
 * @param sessionStart from this time of day, a night session's trade is from the day before its trade date
 * @param debitSign that of an ordinary figure in a column of debits
 * @param fractions the denominator of a future's price that could be in 32nds or in eighths
 * @param exactIds long ids that end in zeros were not rounded
 * @param monthlyOptions an option whose expiry is only a month is that month's standard one
 */
public record Spelling(
        @Nullable DecimalMark decimalMark,
        @Nullable DateOrder dateOrder,
        @Nullable ZoneId timeZone,
        @Nullable LocalTime sessionStart,
        @Nullable Sign debitSign,
        @Nullable Fractions fractions,
        boolean exactIds,
        boolean raggedRows,
        boolean monthlyOptions) {
    public static final Spelling UNSTATED = new Spelling(null, null, null, null, null, null, false, false, false);

    public enum DecimalMark {
        POINT,
        COMMA
    }

    public enum DateOrder {
        DMY,
        MDY,
        YMD
    }

    public enum Fractions {
        TREASURY,
        GRAIN,
        /** One digit is eighths, and two or three are 32nds, so one file can have both. */
        CME
    }

    public enum Sign {
        PLUS,
        MINUS
    }
}
