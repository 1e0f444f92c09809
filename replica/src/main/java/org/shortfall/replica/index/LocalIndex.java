package org.shortfall.replica.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.identity.Lookup;
import org.shortfall.ledger.identity.OriginalBlock;
import org.shortfall.ledger.identity.OriginalSink;
import org.shortfall.ledger.identity.OriginalTable;
import org.shortfall.ledger.identity.Span;
import org.shortfall.protocol.Original;
import org.shortfall.storage.Disk;
import org.shortfall.storage.PendingFile;

/** The originals that this node has: finished files, and in memory those of the next one. For one thread. */
public final class LocalIndex implements OriginalSink {
    static final int ORIGINALS_PER_FILE = 1 << 20;

    private static final int ROWS_PER_SAMPLE = 256;

    final IndexFiles files;
    private @Nullable OriginalTable newest;
    private @Nullable OriginalTable remade;
    private Span required = Span.NONE;
    private @Nullable IndexFile lastUseful;

    /** The file whose blocks a replay is giving again. */
    private IndexFile.@Nullable Copy replayed;

    public LocalIndex(Disk disk, Consumer<String> log) {
        files = new IndexFiles(disk, log);
    }

    @Override
    public void require(Span span) {
        if (span.from() > required.from()) {
            files.deleteIf(file -> file.to() <= span.from());
        }
        required = new Span(Math.max(required.from(), span.from()), Math.max(required.to(), span.to()));
    }

    /** A ledger that replays its journal gives the same blocks again, and one that took a peer's snapshot skips some. */
    @Override
    public void add(OriginalBlock block) {
        if (newestSpan().contains(block.span())) {
            return;
        }
        Optional<IndexFile> holder = files.containing(block.span());
        if (holder.isPresent()) {
            if (files.read(holder.get(), file -> agree(file, block)).orElse(false)) {
                return;
            }
            files.cutAt(block.span().from());
        }
        replayed = null;
        newest = append(newest, block);
    }

    /** Takes a block that a replay has made for a gap. */
    void addRemade(OriginalBlock block) {
        remade = append(remade, block);
    }

    void endRemaking() {
        save(remade);
        remade = null;
    }

    private OriginalTable append(@Nullable OriginalTable present, OriginalBlock block) {
        OriginalTable table = present == null ? OriginalTable.ofCopies(ORIGINALS_PER_FILE) : present;
        if (table.isFull() || table.span().to() != block.span().from()) {
            save(table);
            table.restartAt(block.span().from());
        }
        table.addCopyOf(block);
        return table;
    }

    /** Makes all durable. A file that is not full is replaced by a longer one next time, so that files stay few. */
    public void save() {
        save(newest);
    }

    private void save(@Nullable OriginalTable table) {
        if (table != null && table.span().size() > 0 && !files.oneContains(table.span())) {
            IndexFormat format = new IndexFormat(table.span());
            try (PendingFile file = files.create(format)) {
                format.write(table.blocks(), file);
                files.publish(file, format);
            }
        }
    }

    /** A number that is not found is {@code ELSEWHERE} only if its whole span was searched, and otherwise unknown. */
    public List<Original> find(List<Lookup> lookups) {
        @Nullable Original[] originals = new Original[lookups.size()];
        OriginalTable inMemory = newest;
        if (inMemory != null) {
            Arrays.setAll(
                    originals,
                    i -> inMemory.find(lookups.get(i).source(), lookups.get(i).sequence()));
        }
        long missing = Arrays.stream(originals).filter(Objects::isNull).count();
        List<IndexFile> order = files.newestFirst();
        // Repeats mostly come in the order of their originals.
        if (lastUseful != null && order.remove(lastUseful)) {
            order.addFirst(lastUseful);
        }
        for (int next = 0; next < order.size() && missing > 0; next++) {
            int found = files.read(order.get(next), file -> file.find(lookups, originals))
                    .orElse(0);
            missing -= found;
            // A file that was cut may have a lost original under a number that a newer file has too.
            lastUseful = found > 0 && !order.get(next).format().isCut() ? order.get(next) : lastUseful;
        }
        List<Span> gaps = missing > 0 ? gapsIn(new Span(0, Long.MAX_VALUE)) : List.of();
        List<Original> result = new ArrayList<>(originals.length);
        for (int i = 0; i < originals.length; i++) {
            Original original = originals[i];
            result.add(original != null ? original : notFound(lookups.get(i), gaps));
        }
        return result;
    }

    /** What the shard may ask about and this node lacks, oldest first. */
    public List<Span> gaps() {
        return gapsIn(required);
    }

    Span required() {
        return required;
    }

    public long sizeBytes() {
        return files.all().stream().mapToLong(IndexFile::sizeBytes).sum();
    }

    Span newestSpan() {
        return newest == null ? Span.NONE : newest.span();
    }

    /**
     * Whether a sample of the block's originals matches the file. It does not if the shard was restored from a backup
     * and the index still holds fills from after that backup.
     */
    private boolean agree(IndexFile file, OriginalBlock block) {
        IndexFile.Copy copy = replayed != null && replayed.isOf(file) ? replayed : file.copy();
        replayed = block.span().to() < file.span().to() ? copy : null;
        List<Integer> rows = IntStream.iterate(OriginalBlock.ROWS - 1, row -> row > 0, row -> row - ROWS_PER_SAMPLE)
                .boxed()
                .toList();
        List<Lookup> lookups = rows.stream()
                .map(row -> new Lookup(block.source(row), block.sequence(row), block.span()))
                .toList();
        return copy.find(lookups).equals(rows.stream().map(block::original).toList());
    }

    private static Original notFound(Lookup lookup, List<Span> gaps) {
        return gaps.stream().anyMatch(lookup.span()::overlaps) ? Original.Missing.UNKNOWN : Original.Missing.ELSEWHERE;
    }

    private List<Span> gapsIn(Span wanted) {
        List<Span> held = Stream.concat(files.all().stream().map(IndexFile::span), Stream.of(newestSpan()))
                .filter(wanted::overlaps)
                .sorted(Comparator.comparingLong(Span::from))
                .toList();
        List<Span> gaps = new ArrayList<>();
        long reached = wanted.from();
        for (Span span : held) {
            if (span.from() > reached) {
                gaps.add(new Span(reached, span.from()));
            }
            reached = Math.max(reached, span.to());
        }
        if (reached < wanted.to()) {
            gaps.add(new Span(reached, wanted.to()));
        }
        return gaps;
    }
}
