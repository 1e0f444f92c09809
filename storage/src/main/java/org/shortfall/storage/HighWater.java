package org.shortfall.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Notes how far a data folder has come, in a file outside it, so that an older copy of the folder is known for one whatever made it.
 * The note follows each sync and is not synced itself: it may fall short, and is never ahead. A folder that has lost its note may be of any age.
 *
 * <p>The file has the note in three pages, any one of which is enough. No page is ever left with an older note, which would pass an
 * old copy once the others were damaged. If a power cut garbles all three, the folder counts as damaged.
 *
 * <p>A node that can't keep the note stops, because it could not tell an old copy from the current folder.
 */
final class HighWater implements AutoCloseable {
    /**
     * An empty file in the data folder, whose name has the random id of its latest start. While that is not yet in the note, the name
     * has the one before too. A rename works on a full disk.
     */
    private static final Pattern STARTS = Pattern.compile("starts-([0-9]{1,18})(?:-([0-9]{1,18}))?");

    private static final long NEVER_NOTED = 0;
    private static final long MOST_ID = 999_999_999_999_999_999L;
    private static final int FIGURES_BYTES = 3 * Long.BYTES;
    private static final int NOTE_BYTES = FIGURES_BYTES + Integer.BYTES;
    private static final int LAST_PAGE_AT = 2 * Block.BYTES;

    /** A journal only grows while its node runs. A start may cut it, or begin another. */
    private record Mark(long start, long segment, long place) {
        boolean isPast(Journal.Start end) {
            return segment != end.segment().number() ? segment > end.segment().number() : place > end.place();
        }
    }

    private final Disk data;
    private final Disk outside;
    private final byte[] owner;
    private final String name;
    private final ByteBuffer note = ByteBuffer.allocate(NOTE_BYTES);
    private final ByteBuffer pages = ByteBuffer.allocate(LAST_PAGE_AT + NOTE_BYTES);
    private final DiskFile file;
    private @Nullable Mark found;
    private long start;

    HighWater(Disk data, Disk outside, FolderIdentity identity) {
        this.data = data;
        this.outside = outside;
        this.owner = identity.toString().getBytes(UTF_8);
        name = identity.node() + ".high-water";
        try {
            file = outside.exists(name) ? outside.open(name) : outside.create(name);
        } catch (StorageException e) {
            throw explain(e);
        }
        try {
            for (int at = 0; found == null && at <= LAST_PAGE_AT; at += Block.BYTES) {
                file.read(at, note.clear());
                if (!note.hasRemaining() && note.getInt(FIGURES_BYTES) == checksum()) {
                    found = new Mark(note.getLong(0), note.getLong(Long.BYTES), note.getLong(2 * Long.BYTES));
                }
            }
        } catch (StorageException e) {
            file.close();
            throw explain(e);
        }
    }

    /** Release 0.4.0 and earlier left no sign. */
    static boolean wasStarted(Disk data) {
        return startsFile(data).isPresent();
    }

    private static Optional<Matcher> startsFile(Disk data) {
        return data.list().stream()
                .map(STARTS::matcher)
                .filter(Matcher::matches)
                .findAny();
    }

    /** The latest first. */
    private List<Long> folderIds() {
        return startsFile(data)
                .map(name -> Stream.of(name.group(1), name.group(2))
                        .filter(Objects::nonNull)
                        .map(Long::valueOf)
                        .toList())
                .orElse(List.of(NEVER_NOTED));
    }

    /** Whether the node has been further than a journal that ends here, or may have been, in another folder or on another machine. */
    boolean mayBePast(Journal.Start end) {
        return found == null
                ? folderIds().getFirst() != NEVER_NOTED
                : !folderIds().contains(found.start) || found.isPast(end);
    }

    /**
     * Gives this start an id, in steps after each of which the folder has the note's. Whatever {@link #mayBePast} showed must be on
     * record by now.
     */
    void begin() {
        noteDurably(
                found != null && folderIds().contains(found.start)
                        ? found
                        : new Mark(folderIds().getFirst(), 0, 0));
        long next = new SecureRandom().nextLong(1, MOST_ID);
        nameStartsFile(next + "-" + start);
        noteDurably(new Mark(next, 0, 0));
        nameStartsFile(Long.toString(start));
    }

    private void nameStartsFile(String ids) {
        startsFile(data)
                .ifPresentOrElse(
                        old -> data.rename(old.group(), "starts-" + ids),
                        () -> data.create("starts-" + ids).close());
        data.syncFolder();
    }

    /** One page at a time, so that a power cut during a start leaves the others. */
    private void noteDurably(Mark mark) {
        start = mark.start;
        fillNote(mark.segment, mark.place);
        try {
            for (int at = 0; at <= LAST_PAGE_AT; at += Block.BYTES) {
                file.write(at, note.clear());
                file.sync();
            }
            outside.syncFolder();
        } catch (StorageException e) {
            throw explain(e);
        }
    }

    private void fillNote(long segment, long place) {
        note.clear().putLong(start).putLong(segment).putLong(place);
        note.putInt(checksum());
    }

    void onSynced(long segment, long place) {
        fillNote(segment, place);
        try {
            file.write(
                    0,
                    pages.clear()
                            .put(0, note.array())
                            .put(Block.BYTES, note.array())
                            .put(LAST_PAGE_AT, note.array()));
        } catch (StorageException e) {
            throw explain(e);
        }
    }

    @Override
    public void close() {
        file.close();
    }

    private int checksum() {
        CRC32C checksum = new CRC32C();
        checksum.update(owner);
        checksum.update(note.array(), 0, FIGURES_BYTES);
        return (int) checksum.getValue();
    }

    private StorageException explain(StorageException failure) {
        return new StorageException(
                "A node must be able to read and write %s in %s, or it could not tell if its data folder were replaced by an older copy: %s"
                        .formatted(name, outside, failure.getMessage()),
                failure);
    }
}
