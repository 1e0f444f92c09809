package org.shortfall.harness.gateways;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import org.shortfall.model.Decimals;
import org.shortfall.model.Times;

/** Appends prices and times without the general formatters, which would cost more than all the rest of a row. For one thread. */
final class WireText {
    private final DateTimeFormatter toTheSecond;
    private long second = -1;
    private String secondText = "";

    /** @param pattern of a time up to its seconds */
    WireText(String pattern) {
        toTheSecond = DateTimeFormatter.ofPattern(pattern, Locale.ROOT).withZone(ZoneOffset.UTC);
    }

    /** To the microsecond, in UTC. */
    StringBuilder time(StringBuilder out, long timeNs) {
        if (timeNs / Times.NS_PER_S != second) {
            second = timeNs / Times.NS_PER_S;
            secondText = toTheSecond.format(Instant.ofEpochSecond(second));
        }
        return fraction(out.append(secondText), timeNs % Times.NS_PER_S / 1_000, 1_000_000);
    }

    /** Of a price that is not negative, with at least two decimals. */
    static StringBuilder price(StringBuilder out, long price) {
        long cent = Decimals.ONE / 100;
        out.append(price / Decimals.ONE);
        return price % cent == 0
                ? fraction(out, price / cent % 100, 100)
                : fraction(out, price % Decimals.ONE, Decimals.ONE);
    }

    /** Adding the whole gives the leading zeros, and the point then takes the place of its 1. */
    private static StringBuilder fraction(StringBuilder out, long part, long whole) {
        int point = out.length();
        out.append(whole + part).setCharAt(point, '.');
        return out;
    }
}
