package org.shortfall.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.shortfall.client.Utf8;

/**
 * Finds the values in JSON as programs mostly write it, with no object for any. It throws {@link NotPlain} at an escape, a
 * number with an exponent, an unknown or repeated field, or anything that is not JSON. {@link JsonBody} then reads the body,
 * and words any error. journal/executions.md has what this gains.
 */
final class PlainJson {
    static final class NotPlain extends RuntimeException {
        private static final long serialVersionUID = 1;

        NotPlain() {
            super(null, null, false, false);
        }
    }

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101010101010101L;
    private static final long SIGNS = 0x8080808080808080L;
    private static final byte[] NULL = bytesOf("null");
    private static final byte[] TRUE = bytesOf("true");
    private static final byte[] FALSE = bytesOf("false");

    /** One field of a kind of object, and where its value is in the object that was read last. */
    static final class Field implements Utf8 {
        private final byte[] body;
        final String name;
        private final byte[] key;
        private final int bit;

        /** What followed it last time. Rows mostly have one order, so this is tried first. */
        private Field next = this;

        int from;
        int length;

        private Field(byte[] body, String name, int index) {
            this.body = body;
            this.name = name;
            key = bytesOf('"' + name + '"');
            bit = 1 << index;
        }

        @Override
        public byte[] bytes() {
            return body;
        }

        @Override
        public int from() {
            return from;
        }

        @Override
        public int length() {
            return length;
        }

        /** Null and an empty string count as absent. */
        boolean isGiven() {
            return length > 0;
        }
    }

    /** The fields that a kind of object may have. */
    final class Shape {
        private final Field[] fields;
        private final Field start = new Field(bytes, "", 0);

        Shape(List<String> names) {
            fields = new Field[names.size()];
            Arrays.setAll(fields, index -> new Field(bytes, names.get(index), index));
            start.next = fields[0];
        }

        Field field(String name) {
            for (Field field : fields) {
                if (field.name.equals(name)) {
                    return field;
                }
            }
            throw new IllegalArgumentException("there is no field " + name);
        }
    }

    interface Nested {
        /** Reads the value, or returns false to have it read as a plain one. */
        boolean read(Field field);
    }

    final byte[] bytes;
    private int at;

    PlainJson(byte[] bytes) {
        this.bytes = bytes;
    }

    static void require(boolean isPlain) {
        if (!isPlain) {
            throw new NotPlain();
        }
    }

    /** Reads an array's opening, and says whether it has a first element. */
    boolean openArray() {
        require(take('['));
        return !take(']');
    }

    /** Reads what follows an element, and says whether another does. */
    boolean nextElement() {
        if (take(',')) {
            return true;
        }
        require(take(']'));
        return false;
    }

    void requireEnd() {
        skipSpace();
        require(at == bytes.length);
    }

    /** Reads an object of at least one field. */
    void object(Shape shape, Nested nested) {
        for (Field field : shape.fields) {
            field.length = 0;
        }
        require(take('{'));
        int seen = 0;
        Field field = shape.start;
        do {
            field = key(shape, field);
            require((seen & field.bit) == 0 && take(':'));
            seen |= field.bit;
            if (!nested.read(field)) {
                value(field);
            }
        } while (take(','));
        require(take('}'));
    }

    /** Whether the same bytes stand at both places. */
    boolean isSame(int one, int other, int length) {
        return Arrays.equals(bytes, one, one + length, bytes, other, other + length);
    }

    private Field key(Shape shape, Field previous) {
        skipSpace();
        if (take(previous.next.key)) {
            return previous.next;
        }
        for (Field field : shape.fields) {
            if (take(field.key)) {
                previous.next = field;
                return field;
            }
        }
        throw new NotPlain();
    }

    private void value(Field field) {
        if (take('"')) {
            field.from = at;
            at = endOfString(at);
            field.length = at++ - field.from;
        } else if (!take(NULL)) {
            field.from = at;
            if (!take(TRUE) && !take(FALSE)) {
                skipNumber();
            }
            field.length = at - field.from;
        }
    }

    /** Looks at eight bytes at a time for a quote or a backslash. */
    private int endOfString(int from) {
        int end = from;
        for (; end <= bytes.length - Long.BYTES; end += Long.BYTES) {
            long word = (long) WORD.get(bytes, end);
            long found = zeroBytes(word ^ ('"' * ONES)) | zeroBytes(word ^ ('\\' * ONES));
            if (found != 0) {
                end += Long.numberOfTrailingZeros(found) / Byte.SIZE;
                break;
            }
        }
        while (end < bytes.length && bytes[end] != '"' && bytes[end] != '\\') {
            end++;
        }
        require(end < bytes.length && bytes[end] == '"');
        return end;
    }

    /** The lowest bit that is set is in the first byte that is zero. */
    private static long zeroBytes(long word) {
        return (word - ONES) & ~word & SIGNS;
    }

    private void skipNumber() {
        at += peek() == '-' ? 1 : 0;
        if (peek() == '0') {
            at++;
        } else {
            skipDigits();
        }
        if (peek() == '.') {
            at++;
            skipDigits();
        }
    }

    private void skipDigits() {
        int from = at;
        while (peek() >= '0' && peek() <= '9') {
            at++;
        }
        require(at > from);
    }

    private boolean take(char punctuation) {
        if (peek() != punctuation) {
            skipSpace();
            if (peek() != punctuation) {
                return false;
            }
        }
        at++;
        return true;
    }

    private boolean take(byte[] text) {
        boolean isThere = peek() == text[0]
                && text.length <= bytes.length - at
                && Arrays.equals(bytes, at, at + text.length, text, 0, text.length);
        at += isThere ? text.length : 0;
        return isThere;
    }

    private void skipSpace() {
        for (int next = peek(); next <= ' ' && isSpace(next); next = peek()) {
            at++;
        }
    }

    private static boolean isSpace(int c) {
        return c == ' ' || c == '\n' || c == '\r' || c == '\t';
    }

    private int peek() {
        return at < bytes.length ? bytes[at] : 0;
    }

    private static byte[] bytesOf(String ascii) {
        return ascii.getBytes(ISO_8859_1);
    }
}
