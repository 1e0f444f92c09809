package org.shortfall.storage.identities;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.DiskFile;
import org.shortfall.storage.StorageException;

/**
 * One log's files, on the store's background thread: indexes its segments, and merges the runs so that a probe
 * meets few. Every step starts from what is on the disk, so a crash, a lost run and a fetched segment need no other path.
 */
final class LogFiles {
    /** A merge makes a run at least so many times as large as its largest input. */
    private static final int FAN_IN = 4;

    private static final int MOST_SEGMENTS_INDEXED_AT_ONCE = 4;
    private static final int SLICE_ENTRIES = 1 << 18;

    /** More than the number of times that an entry is merged, so that merging keeps up with any inflow. */
    private static final int MERGED_PER_NEW_ENTRY = 8;

    /** A merge waits for this many times its size in free space, so that it never is what fills the disk. */
    private static final int FREE_SPACE_FACTOR = 3;

    private final long log;
    private final long segmentBytes;
    private final StoreFolder folder;
    private final KeyHash keyHash;
    private final List<SegmentFile> segments = new ArrayList<>();
    private final NavigableSet<Integer> missing = new TreeSet<>();
    private final NavigableMap<Integer, HeapSegment> unindexed = new TreeMap<>();
    private final List<Run> runs = new ArrayList<>();
    private final List<Run> replaced = new ArrayList<>();
    private final List<Merge> merges = new ArrayList<>();

    /** Oldest first, with holes where a segment has no run. */
    private List<Cover> covers = List.of();

    private List<Cover> published = List.of();
    private @Nullable SharedFilter shared;
    private int loadFiltersUntil = -1;

    LogFiles(long log, long segmentBytes, StoreFolder folder, KeyHash keyHash, long[] digests) {
        this.keyHash = keyHash;
        this.log = log;
        this.segmentBytes = segmentBytes;
        this.folder = folder;
        Set<String> names;
        // A replay may list a running node's folder just before a merge there replaces some runs.
        do {
            names = folder.list();
        } while (!openRuns(names));
        folder.unmark(log, names);
        for (long digest : digests) {
            segments.add(new SegmentFile(log, segments.size(), digest));
            if (!names.contains(segments.getLast().name())) {
                missing.add(segments.size() - 1);
            }
        }
        chooseCovers();
    }

    void add(SegmentFile file, HeapSegment segment) {
        segments.add(file);
        unindexed.put(segment.number, segment);
        chooseCovers();
    }

    /** Oldest first. */
    Stream<String> missing() {
        return missing.stream().map(number -> segments.get(number).name());
    }

    int missingCount() {
        return missing.size();
    }

    long sizeBytes() {
        return (segments.size() - missing.size()) * segmentBytes
                + runs.stream().mapToLong(Run::sizeBytes).sum();
    }

    /** Call when a segment's file may have come or gone. */
    void recheck(SegmentFile file) {
        if (file.number() < segments.size() && segments.get(file.number()).equals(file)) {
            var _ = folder.has(file.name()) ? missing.remove(file.number()) : missing.add(file.number());
        }
    }

    /** The log's new keys are not above their ceilings, so its filters should be in memory, and the next ones too. */
    void loadFilters() {
        loadFiltersUntil = segments.size() + FAN_IN;
        covers.forEach(cover -> cover.run().filter.load());
    }

    /** Does a slice of work, and says whether there was any. */
    boolean step() {
        long indexed = indexSome();
        startMerges();
        boolean worked = indexed > 0 || !merges.isEmpty();
        for (long left = SLICE_ENTRIES + MERGED_PER_NEW_ENTRY * indexed; left > 0 && !merges.isEmpty(); ) {
            Merge smallest = Collections.min(
                    merges,
                    Comparator.comparingInt(
                            merge -> merge.name().to() - merge.name().from()));
            left = smallest.advance(left);
            if (left > 0) {
                merges.remove(smallest);
                adopt(smallest.name());
                startMerges();
            }
        }
        return worked;
    }

    /** Whether every segment is here and indexed. */
    boolean isWhole() {
        return missing.isEmpty() && covers.stream().mapToInt(Cover::segments).sum() == segments.size();
    }

    /**
     * Null if it has not changed since the last call.
     *
     * @param mayShare whether this log may have the memory for a {@link SharedFilter}
     */
    @Nullable
    Indexed newIndex(boolean mayShare) {
        int unbroken = 0;
        for (int reached = 0; unbroken < covers.size() && covers.get(unbroken).from() == reached; unbroken++) {
            reached = covers.get(unbroken).to();
        }
        boolean shares = mayShare && segments.size() <= loadFiltersUntil;
        if (covers.subList(0, unbroken).equals(published) && shares == (shared != null)) {
            return null;
        }
        published = covers.subList(0, unbroken);
        boolean isAhead = unbroken > 0
                && published.getLast().run().name.to() > published.getLast().to();
        List<Cover> behind = covers.subList(0, isAhead ? unbroken - 1 : unbroken);
        shared = shares ? SharedFilter.of(behind, shared, segmentBytes) : null;
        return new Indexed(behind, isAhead ? published.getLast() : null, shared);
    }

    /** Runs that may be closed once the ledger has the latest {@link #newIndex}. */
    List<Run> takeReplaced() {
        List<Run> taken = List.copyOf(replaced);
        replaced.clear();
        return taken;
    }

    void abandonMerges() {
        merges.forEach(Merge::close);
        merges.clear();
    }

    void close() {
        abandonMerges();
        takeReplaced().forEach(Run::close);
        runs.forEach(Run::close);
        runs.clear();
    }

    /** Returns false if one was gone. */
    private boolean openRuns(Set<String> names) {
        for (String name : names) {
            RunName run = RunName.parse(name).orElse(null);
            if (run != null && run.log() == log && runs.stream().noneMatch(open -> open.name.equals(run))) {
                try {
                    keepIfUsable(Run.open(folder, run));
                } catch (DamagedFileException _) {
                    // Its segments are indexed again.
                } catch (StorageException e) {
                    if (folder.has(name)) {
                        throw e;
                    }
                    return false;
                }
            }
        }
        return true;
    }

    /** A run with another secret came from another node's folder, and its segments are indexed again. */
    private void keepIfUsable(Run run) {
        if (run.keyHash.equals(keyHash)) {
            runs.add(run);
        } else {
            run.close();
            folder.delete(run.name.toString());
        }
    }

    private void adopt(RunName name) {
        Run run = Run.open(folder, name);
        runs.add(run);
        if (segments.size() <= loadFiltersUntil) {
            run.filter.load();
        }
        chooseCovers();
    }

    /** At each segment takes the run that reaches furthest. Those left over are deleted, unless a replay may yet reach them. */
    private void chooseCovers() {
        List<Cover> chosen = new ArrayList<>();
        for (int next = 0; next < segments.size(); ) {
            Cover best = null;
            for (Run run : runs) {
                int end = endOfMatch(run, next);
                best = end > (best == null ? next : best.to()) ? new Cover(run, next, end) : best;
            }
            if (best == null) {
                next++;
            } else {
                chosen.add(best);
                unindexed.subMap(next, best.to()).clear();
                next = best.to();
            }
        }
        covers = chosen;
        for (Run run : List.copyOf(runs)) {
            if (run.name.to() <= segments.size()
                    && !isMerging(run)
                    && chosen.stream().noneMatch(cover -> cover.run().equals(run))) {
                runs.remove(run);
                replaced.add(run);
                folder.delete(run.name.toString());
            }
        }
    }

    private int endOfMatch(Run run, int from) {
        int end = from;
        while (end >= run.name.from()
                && end < Math.min(run.name.to(), segments.size())
                && run.digests[end - run.name.from()] == segments.get(end).digest()) {
            end++;
        }
        return end;
    }

    /** Indexes the first few segments that have no run and are here. Returns their count of records. */
    private long indexSome() {
        BitSet skipped = new BitSet();
        covers.forEach(cover -> skipped.set(cover.from(), cover.to()));
        missing.forEach(skipped::set);
        List<HeapSegment> found = new ArrayList<>();
        for (int next = skipped.nextClearBit(0);
                next < segments.size() && !skipped.get(next) && found.size() < MOST_SEGMENTS_INDEXED_AT_ONCE;
                next++) {
            HeapSegment segment = unindexed.containsKey(next) ? unindexed.get(next) : read(segments.get(next));
            if (segment == null) {
                return indexSome();
            }
            found.add(segment);
        }
        if (!found.isEmpty()) {
            adopt(RunWriter.write(folder.own(), keyHash, log, found));
        }
        return found.stream().mapToLong(segment -> segment.rows).sum();
    }

    private @Nullable HeapSegment read(SegmentFile segment) {
        try (DiskFile file = folder.open(segment.name())) {
            return segment.read(file, keyHash);
        } catch (DamagedFileException _) {
            folder.delete(segment.name());
            missing.add(segment.number());
            return null;
        }
    }

    private void startMerges() {
        for (int last = covers.size() - 1; last >= 0; last--) {
            int largest = 0;
            long bytes = 0;
            for (int first = last; first >= 0 && canMerge(first, last); first--) {
                largest = Math.max(largest, covers.get(first).segments());
                bytes += covers.get(first).run().sizeBytes();
                List<SegmentFile> merged = segments.subList(
                        covers.get(first).from(), covers.get(last).to());
                if (merged.size() >= FAN_IN * largest && folder.own().freeBytes() > FREE_SPACE_FACTOR * bytes) {
                    long[] digests =
                            merged.stream().mapToLong(SegmentFile::digest).toArray();
                    merges.add(new Merge(folder.own(), covers.subList(first, last + 1), digests, segmentBytes));
                    break;
                }
            }
        }
    }

    private boolean canMerge(int first, int last) {
        Run run = covers.get(first).run();
        return (first == last || covers.get(first).to() == covers.get(first + 1).from())
                && run.name.to() <= segments.size()
                && !isMerging(run)
                && folder.owns(run.name.toString());
    }

    private boolean isMerging(Run run) {
        return merges.stream()
                .flatMap(merge -> merge.inputs.stream())
                .anyMatch(input -> input.run().equals(run));
    }
}
