package org.shortfall.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** A column of short texts, side by side in one array as UTF-8. */
public final class Texts {
    /** An option's OSI symbol has 21. */
    private static final int USUAL_BYTES = 24;

    private byte[] bytes = {};

    /** By row, and one more for the end of the last. */
    private int[] starts;

    private int size;

    public Texts(int capacity) {
        starts = new int[capacity + 1];
    }

    public int size() {
        return size;
    }

    /** The backing array, valid until the next row is added. */
    public byte[] array() {
        return bytes;
    }

    public int start(int row) {
        return starts[row];
    }

    public int length(int row) {
        return starts[row + 1] - starts[row];
    }

    /** Whether every text is empty. */
    public boolean isBlank() {
        return starts[size] == 0;
    }

    public String get(int row) {
        return new String(bytes, starts[row], length(row), UTF_8);
    }

    /** Eight of a text's bytes, counted in eights, with zeros for any past its end. */
    public long word(int row, int index) {
        int left = length(row) - index * Long.BYTES;
        if (left <= 0) {
            return 0;
        }
        long word = (long) Packing.LONG.get(bytes, starts[row] + index * Long.BYTES);
        return word & (-1L >>> (Byte.SIZE * Math.max(0, Long.BYTES - left)));
    }

    public void clear() {
        size = 0;
    }

    public void add(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        add(utf8, 0, utf8.length);
    }

    public void add(Texts other, int row) {
        add(other.bytes, other.start(row), other.length(row));
    }

    public void add(byte[] utf8, int from, int length) {
        int at = addRow(length);
        System.arraycopy(utf8, from, bytes, at, length);
    }

    public void replaceLast(byte[] utf8, int from, int length) {
        size--;
        add(utf8, from, length);
    }

    /** Returns where in the {@link #array} the caller must put the text. */
    int addRow(int length) {
        if (size + 1 == starts.length) {
            starts = Arrays.copyOf(starts, 2 * starts.length);
        }
        int at = starts[size];
        // The last word of a text may be read whole.
        if (length > 0 && length + Long.BYTES > bytes.length - at) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * (at + length) + Long.BYTES, USUAL_BYTES * starts.length));
        }
        starts[++size] = at + length;
        return at;
    }
}
