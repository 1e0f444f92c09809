package org.shortfall.storage.identities;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.DiskFile;
import org.shortfall.storage.StorageException;

/**
 * The index of some neighbouring segments: an open file with the {@link RunLayout}. Runs are no part of the replicated state.
 * A node makes its own from the segments, and makes one again if it is lost, or has an earlier format or another secret. Two threads may read one.
 */
final class Run implements AutoCloseable {
    final RunName name;
    final RunLayout layout;
    final long blocks;
    final KeyHash keyHash;
    final long[] digests;
    final Ceilings ceilings = new Ceilings();
    final Filter filter;

    private final StoreFolder folder;
    private final DiskFile file;
    private final Arena mapping;

    private Run(StoreFolder folder, RunName name, DiskFile file) {
        this.folder = folder;
        this.name = name;
        this.file = file;
        ByteBuffer fixed = ByteBuffer.allocate(RunLayout.FIXED_HEADER_BYTES);
        file.read(0, fixed);
        int format = fixed.rewind().getInt();
        layout = new RunLayout(name.to() - name.from(), fixed.getLong());
        blocks = fixed.getLong();
        keyHash = new KeyHash(fixed.getLong(), fixed.getLong());
        if (format != RunLayout.FORMAT
                || layout.entries() <= 0
                || layout.entries() > file.size()
                || layout.blockAt(blocks) != file.size()) {
            throw damaged();
        }
        ByteBuffer header = ByteBuffer.allocate(layout.headerBytes());
        file.read(0, header);
        int end = header.capacity() - Integer.BYTES;
        if (header.getInt(end) != Hashing.placed(Hashing.checksum(header.slice(0, end)), name.digest(), -1)) {
            throw damaged();
        }
        header.position(RunLayout.FIXED_HEADER_BYTES);
        digests = LongStream.generate(header::getLong).limit(layout.segments()).toArray();
        ceilings.readFrom(header);
        int[] checksums =
                IntStream.generate(header::getInt).limit(layout.filterChunks()).toArray();
        mapping = Arena.ofShared();
        filter = new Filter(file, layout, checksums, mapping, this::damaged);
    }

    static Run open(StoreFolder folder, RunName name) {
        DiskFile file = folder.open(name.toString());
        try {
            return new Run(folder, name, file);
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
    }

    /**
     * The addresses of the records whose hashes lie between these two, which are of one group. Of equal hashes the highest
     * address comes first. The buffer holds one block.
     */
    long[] addressesOf(long lowestHash, long highestHash, ByteBuffer buffer) {
        long[] found = {};
        for (long block = Hashing.scale(KeyHash.groupOf(lowestHash), layout.homeBlocks()); ; block++) {
            read(block, buffer.clear());
            for (int at = 0; at < RunLayout.BLOCK_ENTRIES * RunLayout.ENTRY_BYTES; at += RunLayout.ENTRY_BYTES) {
                long address = RunLayout.address(buffer, at);
                long hash = RunLayout.hash(buffer, at);
                if (address < 0 || Long.compareUnsigned(hash, highestHash) > 0) {
                    return found;
                } else if (Long.compareUnsigned(hash, lowestHash) >= 0) {
                    long[] earlier = found;
                    found = new long[earlier.length + 1];
                    found[0] = address;
                    System.arraycopy(earlier, 0, found, 1, earlier.length);
                }
            }
        }
    }

    /** Fills the buffer with checked blocks, from this one on. */
    void read(long firstBlock, ByteBuffer into) {
        file.read(layout.blockAt(firstBlock), into);
        for (int at = 0; at < into.limit(); at += RunLayout.BLOCK_BYTES) {
            int checksum = RunLayout.checksum(into, at, name, firstBlock + at / RunLayout.BLOCK_BYTES);
            if (into.hasRemaining() || into.getInt(at + RunLayout.CHECKSUM_AT) != checksum) {
                throw damaged();
            }
        }
    }

    long sizeBytes() {
        return layout.blockAt(blocks);
    }

    @Override
    public void close() {
        mapping.close();
        file.close();
    }

    private StorageException damaged() {
        folder.delete(name.toString());
        return new DamagedFileException(name + " in the fill index is damaged");
    }
}
