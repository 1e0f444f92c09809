package org.shortfall.ledger.backoffice.bookings;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;

/**
 * The lengths of each source's ExecIDs that are all digits. A spreadsheet drops an id's leading zeros, and these say under which other
 * spellings it may be booked. A source that always writes its ids in one way has none.
 */
public final class Paddings implements Section {
    /** By source, a bit for each length. */
    private long[] plain = {};

    private long[] padded = {};

    void note(int source, byte[] id, int from, int length) {
        int digits = significantDigits(id, from, length);
        if (digits > 0) {
            makeRoom(source);
            (digits == length ? plain : padded)[source] |= 1L << length;
        }
    }

    void note(int source, String id) {
        byte[] bytes = id.getBytes(UTF_8);
        note(source, bytes, 0, bytes.length);
    }

    /** A bit for each other length with which the source may have written this number. */
    long otherLengths(int source, byte[] id, int from, int length) {
        int digits = source < plain.length ? significantDigits(id, from, length) : 0;
        return digits == 0 ? 0 : ((plain[source] & 1L << digits) | (padded[source] & -2L << digits)) & ~(1L << length);
    }

    Stream<String> otherSpellings(int source, String id) {
        byte[] bytes = id.getBytes(UTF_8);
        long lengths = otherLengths(source, bytes, 0, bytes.length);
        return IntStream.range(1, Long.SIZE)
                .filter(length -> (lengths & 1L << length) != 0)
                .mapToObj(length -> length < id.length()
                        ? id.substring(id.length() - length)
                        : "0".repeat(length - id.length()) + id);
    }

    /** Zero unless it is a number above zero, with no more digits than there are bits. */
    private static int significantDigits(byte[] id, int from, int length) {
        int digits = 0;
        for (int i = from; i < from + length; i++) {
            if (id[i] < '0' || id[i] > '9') {
                return 0;
            }
            digits += digits > 0 || id[i] != '0' ? 1 : 0;
        }
        return length < Long.SIZE ? digits : 0;
    }

    private void makeRoom(int source) {
        if (source >= plain.length) {
            plain = Arrays.copyOf(plain, 2 * source + 1);
            padded = Arrays.copyOf(padded, plain.length);
        }
    }

    @Override
    public Items freeze() {
        long[] frozenPlain = plain.clone();
        long[] frozenPadded = padded.clone();
        List<Integer> sources = IntStream.range(0, plain.length)
                .filter(source -> (plain[source] | padded[source]) != 0)
                .boxed()
                .toList();
        return Items.of(
                sources,
                (source, out) -> out.varint(source).i64(frozenPlain[source]).i64(frozenPadded[source]));
    }

    @Override
    public void restore(ByteReader item) {
        int source = (int) item.varint();
        makeRoom(source);
        plain[source] = item.i64();
        padded[source] = item.i64();
    }
}
