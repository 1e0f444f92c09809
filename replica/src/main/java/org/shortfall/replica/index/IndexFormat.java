package org.shortfall.replica.index;

import static org.shortfall.ledger.snapshot.Hashes.mix;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.shortfall.ledger.identity.OriginalBlock;
import org.shortfall.ledger.identity.OriginalCursor;
import org.shortfall.ledger.identity.Span;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.PendingFile;

/**
 * The layout of the file for one span: a hash table that is written once. Part 0 is the {@link Bounds}, and every other
 * part is a bucket of originals. The parts are followed by their offsets. Each ends with a checksum that also covers the
 * span and the part's number, so a wrong offset or a wrong name can't pass for a bucket that lacks a number.
 *
 * <p>The bytes follow from the span's originals alone, so they are the same at every node.
 *
 * @param writtenTo past the span if the file was cut, because its later originals were lost in a recovery. They can't be told
 *     from the others, so they stay in the file
 */
record IndexFormat(Span span, long writtenTo) {
    static final int BOUNDS = 0;

    private static final Pattern NAME = Pattern.compile("originals-(\\d{1,18})-(\\d{1,18})(?:-of-(\\d{1,18}))?");
    private static final int ORIGINALS_PER_BUCKET = 128;

    /** Neighbouring numbers share a bucket, so that they pack well and a file that is loaded again reads few. */
    private static final int NEIGHBOUR_BITS = 7;

    private static final int WRITE_BYTES = 256 << 10;

    IndexFormat(Span span) {
        this(span, span.to());
    }

    static Optional<IndexFormat> ofName(String name) {
        Matcher parts = NAME.matcher(name);
        if (!parts.matches()) {
            return Optional.empty();
        }
        Span span = new Span(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2)));
        return Optional.of(new IndexFormat(span, parts.group(3) == null ? span.to() : Long.parseLong(parts.group(3))));
    }

    String name() {
        return "originals-" + span.from() + "-" + span.to() + (isCut() ? "-of-" + writtenTo : "");
    }

    boolean isCut() {
        return writtenTo != span.to();
    }

    IndexFormat cutAt(long ordinal) {
        return new IndexFormat(new Span(span.from(), ordinal), writtenTo);
    }

    int parts() {
        return 1 + (int) ((writtenTo - span.from()) / ORIGINALS_PER_BUCKET);
    }

    int bucketOf(int source, long sequence) {
        long hash = mix((long) source << Integer.SIZE, sequence >>> NEIGHBOUR_BITS);
        return 1 + (int) Math.unsignedMultiplyHigh(hash, parts() - 1L);
    }

    void write(List<OriginalBlock> blocks, PendingFile file) {
        // Chains are built from the last original back, so that each bucket comes out in the order of arrival.
        int[] firsts = new int[parts()];
        int[] nexts = new int[(int) span.size() + 1];
        Bounds bounds = new Bounds();
        for (int link = nexts.length - 1; link > 0; link--) {
            OriginalBlock block = blocks.get((link - 1) / OriginalBlock.ROWS);
            int row = (link - 1) % OriginalBlock.ROWS;
            bounds.add(block.source(row), block.sequence(row));
            int bucket = bucketOf(block.source(row), block.sequence(row));
            nexts[link] = firsts[bucket];
            firsts[bucket] = link;
        }
        ByteBuffer offsets = ByteBuffer.allocate(offsetsBytes()).putInt(0);
        ByteWriter out = new ByteWriter(2 * WRITE_BYTES);
        for (int part = 0; part < firsts.length; part++) {
            int start = out.size();
            if (part == BOUNDS) {
                bounds.writeTo(out);
            }
            OriginalCursor cursor = new OriginalCursor();
            for (int link = firsts[part]; link != 0; link = nexts[link]) {
                cursor.write(blocks.get((link - 1) / OriginalBlock.ROWS), (link - 1) % OriginalBlock.ROWS, out);
            }
            out.i32(checksum(part, out.array(), start, out.size() - start));
            offsets.putInt((int) file.size() + out.size());
            if (out.size() >= WRITE_BYTES || part == firsts.length - 1) {
                file.append(ByteBuffer.wrap(out.array(), 0, out.size()));
                out.clear();
            }
        }
        file.append(offsets.flip());
    }

    /** A part's content, once its checksum has matched. */
    byte[] read(BiConsumer<Long, ByteBuffer> file, long fileBytes, int part) {
        long offsetsAt = fileBytes - offsetsBytes();
        ByteBuffer ends = ByteBuffer.allocate(2 * Integer.BYTES);
        file.accept(Math.max(0, offsetsAt) + (long) part * Integer.BYTES, ends);
        int start = ends.getInt(0);
        long length = (long) ends.getInt(Integer.BYTES) - start - Integer.BYTES;
        if (start < 0 || length < 0 || start + length + Integer.BYTES > offsetsAt) {
            throw damaged(part);
        }
        ByteBuffer stored = ByteBuffer.allocate((int) length + Integer.BYTES);
        file.accept((long) start, stored);
        ByteReader in = new ByteReader(stored.array());
        byte[] content = in.raw(length);
        if (in.i32() != checksum(part, content, 0, content.length)) {
            throw damaged(part);
        }
        return content;
    }

    private int offsetsBytes() {
        return (parts() + 1) * Integer.BYTES;
    }

    private int checksum(int part, byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) (checksum.getValue() ^ mix(mix(mix(0, span.from()), writtenTo), part));
    }

    private DamagedFileException damaged(int part) {
        return new DamagedFileException("part " + part + " of " + name() + " is damaged");
    }
}
