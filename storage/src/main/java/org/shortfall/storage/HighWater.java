package org.shortfall.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Notes how far a data folder has come, in a file outside it, so that an older copy of the folder is known for one whatever made it.
 * The note follows each sync and is not synced itself: it may fall short, and is never ahead. A folder that has lost its note may be of any age.
 */
final class HighWater implements AutoCloseable {
    /** An empty file in the data folder, whose name counts its starts. A rename works on a full disk. */
    private static final String STARTS = "starts-";

    private static final int FIGURES_BYTES = 3 * Long.BYTES;
    private static final int NOTE_BYTES = FIGURES_BYTES + Integer.BYTES;

    /** A journal only grows while its node runs. A start may cut it, or begin another. */
    record Mark(long starts, long segment, long place) implements Comparable<Mark> {
        private static final Comparator<Mark> ORDER = Comparator.comparingLong(Mark::starts)
                .thenComparingLong(Mark::segment)
                .thenComparingLong(Mark::place);

        @Override
        public int compareTo(Mark other) {
            return ORDER.compare(this, other);
        }
    }

    private final Disk data;
    private final Disk outside;
    private final byte[] owner;
    private final Consumer<String> events;
    private final ByteBuffer note = ByteBuffer.allocate(NOTE_BYTES);
    private @Nullable DiskFile file;
    private @Nullable Mark found;
    private boolean isBlank;
    private long starts;

    HighWater(Disk data, Disk outside, FolderIdentity identity, Consumer<String> events) {
        this.data = data;
        this.outside = outside;
        this.owner = identity.toString().getBytes(UTF_8);
        this.events = events;
        this.starts = startsOf(data);
        String name = identity.node() + ".high-water";
        try {
            DiskFile opened = outside.exists(name) ? outside.open(name) : outside.create(name);
            file = opened;
            opened.read(0, note);
            isBlank = note.position() == 0;
            if (!note.hasRemaining() && note.getInt(FIGURES_BYTES) == checksum()) {
                found = new Mark(note.getLong(0), note.getLong(Long.BYTES), note.getLong(2 * Long.BYTES));
            }
        } catch (StorageException e) {
            giveUp(e);
        }
    }

    /** It is 0 for a folder that has not been started, or only by release 0.4.0 or earlier. */
    static long startsOf(Disk data) {
        return data.list().stream()
                .filter(name -> name.matches(STARTS + "[0-9]{1,18}"))
                .mapToLong(name -> Long.parseLong(name.substring(STARTS.length())))
                .max()
                .orElse(0);
    }

    /** Whether the node has been further than a journal that ends here, or may have been on another machine. */
    boolean mayBePast(Journal.Start end) {
        return found == null
                ? isBlank && starts > 0
                : found.compareTo(new Mark(starts, end.segment().number(), end.place())) > 0;
    }

    /** Counts this start. Whatever {@link #mayBePast} showed must be on record by now. */
    void begin() {
        if (isBlank) {
            makeFirstNoteDurable();
        }
        long next =
                Math.max(starts, Optional.ofNullable(found).map(Mark::starts).orElse(0L)) + 1;
        if (starts == 0) {
            data.create(STARTS + next).close();
        } else {
            data.rename(STARTS + starts, STARTS + next);
        }
        data.syncFolder();
        starts = next;
        onSynced(0, 0);
    }

    /** Or a power cut could leave a folder that has been started with no note. */
    private void makeFirstNoteDurable() {
        onSynced(0, 0);
        if (file != null) {
            try {
                file.sync();
                outside.syncFolder();
            } catch (StorageException e) {
                giveUp(e);
            }
        }
    }

    void onSynced(long segment, long place) {
        if (file != null) {
            note.clear().putLong(starts).putLong(segment).putLong(place);
            try {
                file.write(0, note.putInt(checksum()).flip());
            } catch (StorageException e) {
                giveUp(e);
            }
        }
    }

    @Override
    public void close() {
        DiskFile open = file;
        file = null;
        if (open != null) {
            open.close();
        }
    }

    private int checksum() {
        CRC32C checksum = new CRC32C();
        checksum.update(owner);
        checksum.update(note.array(), 0, FIGURES_BYTES);
        return (int) checksum.getValue();
    }

    private void giveUp(StorageException failure) {
        events.accept("may not notice if its data folder is replaced by an older copy: " + failure.getMessage());
        try {
            close();
        } catch (StorageException _) {
            // It has been reported.
        }
    }
}
