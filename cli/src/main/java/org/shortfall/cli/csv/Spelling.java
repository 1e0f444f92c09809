package org.shortfall.cli.csv;

import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** What the user has said about a file's numbers and times. Whatever is null, the file itself must make plain. */
public record Spelling(
        @Nullable DecimalMark decimalMark,
        @Nullable DateOrder dateOrder,
        @Nullable ZoneId timeZone) {
    public static final Spelling UNSTATED = new Spelling(null, null, null);

    public enum DecimalMark {
        POINT,
        COMMA
    }

    public enum DateOrder {
        DMY,
        MDY
    }

    /** A date alone is the end of that day. */
    public long cutOffNs(String what, String text) {
        return new Dates(this).cutOffNs(what, text);
    }
}
