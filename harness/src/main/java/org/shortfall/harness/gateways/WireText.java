package org.shortfall.harness.gateways;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Locale;
import org.shortfall.model.Decimals;
import org.shortfall.model.Times;

/**
 * ASCII text for a socket, in a buffer that is used again. The load generator shares its machine with the nodes, and strings and
 * the general formatters would cost it more than a node spends on reading the text. For one thread.
 */
final class WireText {
    private final DateTimeFormatter toTheSecond;

    /** The last few seconds that were formatted, by their low bits. A batch's times are not in order. */
    private final long[] seconds = {-1, -1, -1, -1};

    private final String[] secondTexts = {"", "", "", ""};
    private byte[] bytes = {};
    private int length;

    /** @param pattern of a time up to its seconds */
    WireText(String pattern) {
        toTheSecond = DateTimeFormatter.ofPattern(pattern, Locale.ROOT).withZone(ZoneOffset.UTC);
    }

    WireText clear() {
        length = 0;
        return this;
    }

    int length() {
        return length;
    }

    WireText add(char character) {
        int at = claim(1);
        bytes[at] = (byte) character;
        return this;
    }

    @SuppressWarnings("deprecation") // The text is ASCII, and no other call copies it without a new array.
    WireText add(String text) {
        int at = claim(text.length());
        text.getBytes(0, text.length(), bytes, at);
        return this;
    }

    WireText add(WireText other) {
        return add(other, 0, other.length);
    }

    WireText add(WireText other, int from, int to) {
        int at = claim(to - from);
        System.arraycopy(other.bytes, from, bytes, at, to - from);
        return this;
    }

    /** Of a number that is not negative. */
    WireText whole(long number) {
        int count = 1;
        for (long left = number; left >= 10; left /= 10) {
            count++;
        }
        return digits(number, count);
    }

    /** With leading zeros. */
    WireText digits(long number, int count) {
        int first = claim(count);
        long left = number;
        for (int at = length - 1; at >= first; at--, left /= 10) {
            bytes[at] = (byte) ('0' + left % 10);
        }
        return this;
    }

    /** To the microsecond, in UTC. */
    WireText time(long timeNs) {
        long second = timeNs / Times.NS_PER_S;
        int slot = (int) second & (seconds.length - 1);
        if (seconds[slot] != second) {
            seconds[slot] = second;
            secondTexts[slot] = toTheSecond.format(Instant.ofEpochSecond(second));
        }
        return add(secondTexts[slot]).add('.').digits(timeNs % Times.NS_PER_S / 1_000, 6);
    }

    /** Of a price that is not negative, with at least two decimals. */
    WireText price(long price) {
        long cent = Decimals.ONE / 100;
        whole(price / Decimals.ONE).add('.');
        return price % cent == 0 ? digits(price / cent % 100, 2) : digits(price % Decimals.ONE, Decimals.PLACES);
    }

    /** The sum of the bytes from this place on. */
    int sumFrom(int first) {
        int sum = 0;
        for (int at = first; at < length; at++) {
            sum += bytes[at];
        }
        return sum;
    }

    void writeTo(OutputStream out) throws IOException {
        out.write(bytes, 0, length);
    }

    /** Returns where the new bytes begin. */
    private int claim(int count) {
        length += count;
        if (length > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * length);
        }
        return length - count;
    }

    @Override
    public String toString() {
        return new String(bytes, 0, length, ISO_8859_1);
    }
}
