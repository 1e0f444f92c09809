package org.shortfall.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.shortfall.gateway.PlainJson.require;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.shortfall.gateway.PlainJson.Field;
import org.shortfall.model.Decimals;
import org.shortfall.model.Limits;
import org.shortfall.model.Quantity;
import org.shortfall.model.Times;
import org.shortfall.model.Validator;

/** Reads the values that {@link PlainJson} has found. Only short numbers are read here: all else is by the usual rules. */
final class PlainValues {
    private static final long NOT_SHORT = Long.MIN_VALUE;
    private static final int MOST_DIGITS = 18;
    private static final int NS_PLACES = 9;

    /** Such as {@code 2027-03-19T14:30:00}. */
    private static final int TO_THE_SECOND = 19;

    private final PlainJson json;
    private final byte[] bytes;

    // Where the last time that was parsed stands in the body, and its whole second.
    private int timeFrom;
    private int zoneFrom;
    private int zoneLength = -1;
    private long secondNs;

    PlainValues(PlainJson json) {
        this.json = json;
        bytes = json.bytes;
    }

    /** A value that is given, and has nothing to trim or decode. */
    String text(Field field) {
        require(field.length <= Limits.MAX_NAME_LENGTH && Validator.isPlainName(bytes, field.from, field.length));
        return new String(bytes, field.from, field.length, ISO_8859_1);
    }

    long whole(Field field) {
        long value = scaled(field, 0);
        return value == NOT_SHORT ? JsonRow.parseWhole(field.name, text(field)) : value;
    }

    long price(Field field) {
        long value = scaled(field, Decimals.PLACES);
        return value == NOT_SHORT ? Decimals.parse(field.name, text(field)) : value;
    }

    long millionths(Field field) {
        long value = scaled(field, Quantity.PLACES);
        return value == NOT_SHORT ? Quantity.parse(text(field)).millionths() : value;
    }

    /** A time that differs from the last only in its fraction of a second is not parsed again. */
    long timeNs(Field field) {
        require(field.length > TO_THE_SECOND);
        int end = field.from + field.length;
        int zone = field.from + TO_THE_SECOND;
        long fractionNs = 0;
        if (bytes[zone] == '.') {
            int first = ++zone;
            for (; zone < end && isDigit(bytes[zone]); zone++) {
                fractionNs = 10 * fractionNs + bytes[zone] - '0';
            }
            require(zone > first && zone - first <= NS_PLACES);
            fractionNs = withZeros(fractionNs, NS_PLACES - (zone - first));
        }
        if (end - zone != zoneLength
                || !json.isSame(field.from, timeFrom, TO_THE_SECOND)
                || !json.isSame(zone, zoneFrom, zoneLength)) {
            secondNs = JsonRow.parseTime(field.name, text(field)) - fractionNs;
            // The whole of the second must be within the limits on times.
            var _ = Times.toNs(Times.toInstant(secondNs + Times.NS_PER_S - 1));
            timeFrom = field.from;
            zoneFrom = zone;
            zoneLength = end - zone;
        }
        return secondNs + fractionNs;
    }

    /** The number as a count of the last of so many places, if it is written simply and surely fits. */
    private long scaled(Field field, int places) {
        int end = field.from + field.length;
        boolean isNegative = field.isGiven() && bytes[field.from] == '-';
        int first = field.from + (isNegative ? 1 : 0);
        long digits = 0;
        int point = end;
        for (int at = first; at < end; at++) {
            if (isDigit(bytes[at])) {
                digits = 10 * digits + bytes[at] - '0';
            } else if (bytes[at] == '.' && point == end) {
                point = at;
            } else {
                return NOT_SHORT;
            }
        }
        int decimals = Math.max(0, end - point - 1);
        if (point == first || decimals > places || point - first + places > MOST_DIGITS) {
            return NOT_SHORT;
        }
        return withZeros(isNegative ? -digits : digits, places - decimals);
    }

    private static long withZeros(long value, int zeros) {
        long result = value;
        for (int i = 0; i < zeros; i++) {
            result *= 10;
        }
        return result;
    }

    private static boolean isDigit(byte c) {
        return c >= '0' && c <= '9';
    }

    /** For a field with few values in a body, each of which is then read once. */
    final class Repeated<T> {
        private static final int MOST_KEPT = 16;

        private record Seen<T>(int from, int length, T value) {}

        private final Field field;
        private final Function<String, T> reader;
        private final List<Seen<T>> seen = new ArrayList<>();

        Repeated(Field field, Function<String, T> reader) {
            this.field = field;
            this.reader = reader;
        }

        boolean isGiven() {
            return field.isGiven();
        }

        T get() {
            for (int i = 0; i < seen.size(); i++) {
                Seen<T> one = seen.get(i);
                if (one.length == field.length && json.isSame(one.from, field.from, field.length)) {
                    return one.value;
                }
            }
            if (seen.size() == MOST_KEPT) {
                seen.clear();
            }
            seen.add(new Seen<>(field.from, field.length, reader.apply(text(field))));
            return seen.getLast().value;
        }
    }
}
