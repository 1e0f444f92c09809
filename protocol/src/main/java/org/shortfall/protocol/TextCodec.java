package org.shortfall.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;

/**
 * Codes a column of ids. A source's first goes in full. Each later one keeps the head and the tail that it shares with the
 * one before, and gives the bytes between them, so an id with a counter in it takes about a byte. The layout is the first
 * ids, then packed columns: the tails' lengths, how many bytes are replaced, by how many more, and the new bytes.
 */
final class TextCodec {
    /** No character of a string takes more than three. */
    private static final int MAX_BYTES = 3 * Limits.MAX_NAME_LENGTH;

    private long[] tails = {};
    private long[] replaced = {};
    private long[] growths = {};
    private long[] middles = {};

    void write(Texts texts, int[] earlier, ByteWriter out) {
        makeRoom(texts.size(), texts.start(texts.size()));
        byte[] bytes = texts.array();
        int steps = 0;
        int middleBytes = 0;
        for (int row = 0; row < texts.size(); row++) {
            if (earlier[row] == EarlierRows.NONE) {
                out.varint(texts.length(row));
            }
        }
        for (int row = 0; row < texts.size(); row++) {
            int start = texts.start(row);
            int length = texts.length(row);
            if (earlier[row] == EarlierRows.NONE) {
                out.raw(bytes, start, length);
                continue;
            }
            int before = texts.start(earlier[row]);
            int lengthBefore = texts.length(earlier[row]);
            int shared = Math.min(length, lengthBefore);
            int differs = Arrays.mismatch(bytes, start, start + shared, bytes, before, before + shared);
            int head = differs < 0 ? shared : differs;
            int tail = 0;
            while (head + tail < shared
                    && bytes[start + length - 1 - tail] == bytes[before + lengthBefore - 1 - tail]) {
                tail++;
            }
            tails[steps] = tail;
            replaced[steps] = (long) lengthBefore - head - tail;
            growths[steps++] = (long) length - lengthBefore;
            for (int at = start + head; at < start + length - tail; at++) {
                middles[middleBytes++] = bytes[at] & 0xFF;
            }
        }
        out.column(tails, steps).column(replaced, steps).column(growths, steps).column(middles, middleBytes);
    }

    /** Refuses a text that is not UTF-8, or has over {@code maxLength} characters. */
    void read(Texts texts, int rows, int[] earlier, int maxLength, ByteReader in) {
        makeRoom(rows, 0);
        ByteReader firstLengths = in.rest();
        int firstBytes = 0;
        int steps = 0;
        for (int row = 0; row < rows; row++) {
            if (earlier[row] == EarlierRows.NONE) {
                firstBytes += in.count("the length of an id", MAX_BYTES);
            } else {
                steps++;
            }
        }
        ByteReader firsts = in.slice(firstBytes);
        in.column(tails, steps);
        in.column(replaced, steps);
        in.column(growths, steps);
        int middleBytes = 0;
        for (int step = 0; step < steps; step++) {
            middleBytes += checked(checked(replaced[step]) + growths[step]);
        }
        makeRoom(rows, middleBytes);
        in.column(middles, middleBytes);

        texts.clear();
        for (int row = 0, step = 0, middle = 0; row < rows; row++) {
            if (earlier[row] == EarlierRows.NONE) {
                int length = (int) firstLengths.varint();
                int at = texts.addRow(length);
                firsts.raw(texts.array(), at, length);
            } else {
                middle = addChanged(texts, earlier[row], step++, middle);
            }
        }
        requireText(texts, maxLength);
    }

    /** Returns where the next row's new bytes begin. */
    private int addChanged(Texts texts, int earlierRow, int step, int middle) {
        int before = texts.start(earlierRow);
        int lengthBefore = texts.length(earlierRow);
        int tail = checked(tails[step]);
        int head = checked(lengthBefore - tail - replaced[step]);
        int length = checked(lengthBefore + growths[step]);
        int at = texts.addRow(length);
        byte[] bytes = texts.array();
        System.arraycopy(bytes, before, bytes, at, head);
        int added = length - head - tail;
        for (int i = 0; i < added; i++) {
            bytes[at + head + i] = (byte) middles[middle + i];
        }
        if (tail > 0) {
            System.arraycopy(bytes, before + lengthBefore - tail, bytes, at + length - tail, tail);
        }
        return middle + added;
    }

    private static int checked(long length) {
        return (int) Limits.whole("the length of a part of an id", length, 0, MAX_BYTES);
    }

    /** Bytes that are not UTF-8 would give two identities one spelling. */
    private static void requireText(Texts texts, int maxLength) {
        byte[] bytes = texts.array();
        boolean isAscii = isAscii(bytes, texts.start(texts.size()));
        for (int row = 0; row < texts.size(); row++) {
            int length = texts.length(row);
            if (!isAscii) {
                String text = texts.get(row);
                byte[] again = text.getBytes(UTF_8);
                if (!Arrays.equals(again, 0, again.length, bytes, texts.start(row), texts.start(row + 1))) {
                    throw new InvalidInputException("an id is not valid UTF-8");
                }
                length = text.length();
            }
            Limits.whole("the length of an id", length, 0, maxLength);
        }
    }

    private static boolean isAscii(byte[] bytes, int end) {
        long all = 0;
        int at = 0;
        for (; at <= end - Long.BYTES; at += Long.BYTES) {
            all |= (long) Packing.LONG.get(bytes, at);
        }
        for (; at < end; at++) {
            all |= bytes[at];
        }
        return (all & 0x8080808080808080L) == 0;
    }

    private void makeRoom(int rows, int middleBytes) {
        if (rows > tails.length) {
            tails = new long[2 * rows];
            replaced = new long[2 * rows];
            growths = new long[2 * rows];
        }
        if (middleBytes > middles.length) {
            middles = new long[2 * middleBytes];
        }
    }
}
