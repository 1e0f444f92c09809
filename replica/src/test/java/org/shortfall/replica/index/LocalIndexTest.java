package org.shortfall.replica.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.identity.OriginalBlock.ROWS;
import static org.shortfall.replica.index.LocalIndex.ORIGINALS_PER_FILE;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.shortfall.ledger.identity.Numbering;
import org.shortfall.ledger.identity.Span;
import org.shortfall.protocol.Original;
import org.shortfall.storage.Disk;
import org.shortfall.storage.DiskFile;
import org.shortfall.storage.FileDisk;

class LocalIndexTest {
    @TempDir
    Path folder;

    private final List<String> log = new ArrayList<>();
    private MadeUpOriginals shard = new MadeUpOriginals(Numbering.ONE_IN_TEN);

    private LocalIndex open() {
        return new LocalIndex(FileDisk.open(folder), log::add);
    }

    private void add(LocalIndex index, long from, long to) {
        for (long first = from; first < to; first += ROWS) {
            index.add(shard.block(first));
        }
        index.require(new Span(0, to));
    }

    private List<Original> find(LocalIndex index, Span span, long... ordinals) {
        return index.find(Arrays.stream(ordinals)
                .mapToObj(ordinal -> shard.lookup(ordinal, span))
                .toList());
    }

    private List<String> files() {
        return FileDisk.open(folder).list();
    }

    @ParameterizedTest
    @EnumSource
    void findsWhatItWasGivenBeforeAndAfterARestart(Numbering numbering) {
        shard = new MadeUpOriginals(numbering);
        Span all = new Span(0, ORIGINALS_PER_FILE + 3 * ROWS);
        long[] ordinals = LongStream.concat(
                        LongStream.of(0, ORIGINALS_PER_FILE - 1, ORIGINALS_PER_FILE, all.to() - 1),
                        new Random(1).longs(2000, 0, all.to()))
                .toArray();
        LocalIndex index = open();
        add(index, 0, all.to());
        List<Original> beforeSaving = find(index, all, ordinals);
        index.save();
        assertThat(find(open(), all, ordinals))
                .isEqualTo(beforeSaving)
                .isEqualTo(Arrays.stream(ordinals).mapToObj(shard::original).toList());
        assertThat(find(open(), all, all.to(), all.to() + 1)).containsOnly(Original.Missing.ELSEWHERE);
    }

    @Test
    void aReplayAddsNothingTwiceAndASkipLeavesAKnownGap() {
        LocalIndex index = open();
        add(index, 0, ROWS);
        index.save();
        add(index, ROWS, 2 * ROWS);
        index.save();
        assertThat(files()).containsExactly("originals-0-8192");

        index = open();
        add(index, ROWS, 3 * ROWS);
        add(index, 5 * ROWS, 6 * ROWS);
        index.save();
        assertThat(files())
                .containsExactlyInAnyOrder("originals-0-8192", "originals-8192-12288", "originals-20480-24576");
        assertThat(index.gaps()).containsExactly(new Span(3 * ROWS, 5 * ROWS));
        assertThat(find(index, new Span(0, 6 * ROWS), 4 * ROWS, 5 * ROWS, 7 * ROWS))
                .containsExactly(Original.Missing.UNKNOWN, shard.original(5 * ROWS), Original.Missing.UNKNOWN);

        index.require(new Span(5 * ROWS, 6 * ROWS));
        assertThat(files()).containsExactly("originals-20480-24576");
        assertThat(index.gaps()).isEmpty();
        assertThat(find(index, new Span(5 * ROWS, 6 * ROWS), 7 * ROWS)).containsExactly(Original.Missing.ELSEWHERE);
    }

    @Test
    void aReplayReadsEachFileOnceSoThatASlowDiskDoesNotHoldUpAStart() {
        LocalIndex index = open();
        add(index, 0, ORIGINALS_PER_FILE + 64 * ROWS);
        index.save();
        int[] reads = {0};
        Disk disk = FileDisk.open(folder);
        Disk counting = proxy(Disk.class, (_, call, arguments) -> {
            Object result = call.invoke(disk, arguments);
            return result instanceof DiskFile file
                    ? proxy(DiskFile.class, (_, method, values) -> {
                        reads[0] += method.getName().equals("read") ? 1 : 0;
                        return method.invoke(file, values);
                    })
                    : result;
        });
        index = new LocalIndex(counting, log::add);
        reads[0] = 0;
        add(index, 0, ORIGINALS_PER_FILE + 64 * ROWS);
        assertThat(reads[0]).isEqualTo(files().size()).isEqualTo(2);
        assertThat(index.newestSpan()).isEqualTo(Span.NONE);
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    @Test
    void noDamageGivesAWrongOriginalOrHidesOne() throws IOException {
        Span all = new Span(0, ROWS);
        LocalIndex index = open();
        add(index, 0, ROWS);
        index.save();
        Path file = folder.resolve(files().getFirst());
        byte[] whole = Files.readAllBytes(file);
        long[] ordinals = LongStream.range(0, ROWS / 7).map(n -> 7 * n).toArray();
        Random random = new Random(1);
        int trials = 200;
        for (int trial = 0; trial < trials; trial++) {
            byte[] damaged = Arrays.copyOf(whole, trial % 4 == 0 ? random.nextInt(whole.length) : whole.length);
            if (trial % 4 == 1) {
                damaged[random.nextInt(whole.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            } else if (trial % 4 == 2) {
                damaged[whole.length - 1 - random.nextInt(128)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            } else if (trial % 4 == 3) {
                Arrays.fill(damaged, random.nextInt(whole.length - 8), whole.length, (byte) 0);
            }
            Files.write(file, damaged);
            List<Original> found = find(open(), all, ordinals);
            for (int i = 0; i < ordinals.length; i++) {
                assertThat(found.get(i)).isIn(shard.original(ordinals[i]), Original.Missing.UNKNOWN);
            }
        }
        assertThat(log).hasSizeGreaterThan(trials * 9 / 10).allMatch(event -> event.contains("is damaged"));
    }

    @Test
    void aFutureThatTheShardHasLostGivesWayToTheNewOne() {
        LocalIndex index = open();
        add(index, 0, 3 * ROWS);
        index.save();

        shard = new MadeUpOriginals(Numbering.HASHES);
        index = open();
        add(index, ROWS, 2 * ROWS);
        assertThat(find(index, new Span(0, 2 * ROWS), ROWS)).containsExactly(shard.original(ROWS));
        assertThat(index.gaps()).isEmpty();
        index.save();
        shard = new MadeUpOriginals(Numbering.ONE_IN_TEN);
        assertThat(find(open(), new Span(0, 2 * ROWS), 0, ROWS - 1))
                .containsExactly(shard.original(0), shard.original(ROWS - 1));
    }

    @Test
    void aFileUnderAnotherSpansNameIsNotBelieved() throws IOException {
        LocalIndex index = open();
        add(index, 0, ROWS);
        index.save();
        Files.move(folder.resolve("originals-0-4096"), folder.resolve("originals-4096-8192"));
        assertThat(find(open(), new Span(ROWS, 2 * ROWS), ROWS)).containsExactly(Original.Missing.UNKNOWN);
        assertThat(files()).isEmpty();
    }
}
