package org.shortfall.fix.reports;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where each field of a message stands, found in one pass over it. A value is copied only when it is asked for. Most
 * questions are about fields that are absent, so an index by tag answers them with no search.
 */
final class FieldTable {
    private static final char SOH = '\001';
    private static final int LONGEST_TAG = 9;

    /** Fields that may hold any byte. Each follows the field that gives its length. */
    private static final BitSet DATA = new BitSet();

    static {
        Set.of(89, 91, 96, 213, 349, 351, 353, 355, 357, 359, 361, 363, 365, 446, 619, 622, 1185)
                .forEach(DATA::set);
    }

    /** Sides, types and flags are single characters, and need no copy. */
    private static final String[] CHARACTERS =
            IntStream.range(0, 128).mapToObj(Character::toString).toArray(String[]::new);

    /** A field's tag, and the start and the end of its value. */
    private static final int INTS = 3;

    private static final int USUAL_FIELD_LENGTH = 8;
    private static final int SLOTS = 256;
    private static final byte SEVERAL = -1;

    private final String text;

    /** By the low bits of a tag: 0 if no such field has a value, or one more than the only one's place, or several. */
    private final byte[] slots = new byte[SLOTS];

    private int[] fields;
    private int count;
    private @Nullable String flaw;

    private FieldTable(String text) {
        this.text = text;
        fields = new int[INTS * (1 + text.length() / USUAL_FIELD_LENGTH)];
    }

    static FieldTable parse(String text) {
        FieldTable table = new FieldTable(text);
        for (int at = 0; at < text.length(); ) {
            at = table.readField(at) + 1;
        }
        return table;
    }

    /** Returns where it ends. */
    private int readField(int start) {
        int equals = endOfDigits(text, start);
        int tag = equals < text.length() && text.charAt(equals) == '=' ? count(text, start, equals) : 0;
        int end = equals;
        while (end < text.length() && text.charAt(end) != SOH) {
            end++;
        }
        if (tag <= 0) {
            flaw = "what follows tag " + (count == 0 ? 0 : tag(count - 1)) + " is not a field";
        } else {
            end = count > 0 && DATA.get(tag) ? endOfData(tag, equals + 1, end) : end;
            add(tag, equals + 1, end);
        }
        return end;
    }

    private int endOfData(int tag, int start, int firstSeparator) {
        int length = count(value(count - 1));
        if (length > 0 && start + length < text.length() && text.charAt(start + length) == SOH) {
            return start + length;
        }
        if (tag == Field.XML_DATA.tag()) {
            flaw = "XmlDataLen (212) is not the length of " + Field.XML_DATA;
        }
        return firstSeparator;
    }

    private void add(int tag, int start, int end) {
        if (INTS * count == fields.length) {
            fields = Arrays.copyOf(fields, 2 * fields.length);
        }
        fields[INTS * count] = tag;
        fields[INTS * count + 1] = start;
        fields[INTS * count + 2] = end;
        count++;
        if (start < end) {
            int slot = tag & (SLOTS - 1);
            slots[slot] = slots[slot] == 0 && count <= Byte.MAX_VALUE ? (byte) count : SEVERAL;
        }
    }

    int count() {
        return count;
    }

    /** Why the message can't be read to its end, or null. */
    @Nullable
    String flaw() {
        return flaw;
    }

    int tag(int place) {
        return fields[INTS * place];
    }

    String value(int place) {
        int start = fields[INTS * place + 1];
        int end = fields[INTS * place + 2];
        return end == start + 1 && text.charAt(start) < CHARACTERS.length
                ? CHARACTERS[text.charAt(start)]
                : text.substring(start, end);
    }

    /** The first place in the range at which this tag has a value, or -1. */
    int next(int tag, int from, int to) {
        int place = slots[tag & (SLOTS - 1)] - 1;
        if (place < -1) {
            return search(tag, from, to);
        }
        return place >= from && place < to && tag(place) == tag ? place : -1;
    }

    boolean mayRepeat(int tag) {
        return slots[tag & (SLOTS - 1)] == SEVERAL;
    }

    private int search(int tag, int from, int to) {
        for (int place = from; place < to; place++) {
            if (tag(place) == tag && fields[INTS * place + 1] < fields[INTS * place + 2]) {
                return place;
            }
        }
        return -1;
    }

    /** The text of the fields in the range that have these tags. */
    String only(IntPredicate tags, int from, int to) {
        StringBuilder kept = new StringBuilder(64);
        for (int place = from; place < to; place++) {
            if (tags.test(tag(place))) {
                kept.append(tag(place))
                        .append('=')
                        .append(text, fields[INTS * place + 1], fields[INTS * place + 2])
                        .append(SOH);
            }
        }
        return kept.toString();
    }

    /** Negative if it is not a count. */
    static int count(String digits) {
        return endOfDigits(digits, 0) == digits.length() ? count(digits, 0, digits.length()) : -1;
    }

    private static int count(String text, int start, int end) {
        int value = 0;
        for (int at = start; at < end; at++) {
            value = 10 * value + text.charAt(at) - '0';
        }
        return start == end || end - start > LONGEST_TAG ? -1 : value;
    }

    private static int endOfDigits(String text, int start) {
        int at = start;
        while (at < text.length() && text.charAt(at) >= '0' && text.charAt(at) <= '9') {
            at++;
        }
        return at;
    }
}
