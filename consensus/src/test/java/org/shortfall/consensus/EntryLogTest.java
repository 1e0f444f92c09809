package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class EntryLogTest {
    private static final Settings PAGES_OF_100_BYTES = new Settings(0, List.of(1, 1, 0), 800, 1000, 4000, 0, 0, 0, 0);

    @Test
    void givesBackWhatWasAppendedThroughOverwritesDropsAndResets() {
        for (int seed = 0; seed < 20; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            EntryLog log = new EntryLog(new StartState(Snapshot.NONE), PAGES_OF_100_BYTES);
            TreeMap<Long, Entry> expected = new TreeMap<>();
            for (int step = 1; step <= 3000; step++) {
                int choice = random.nextInt(1000);
                if (choice == 0) {
                    log.resetTo(new Snapshot(log.commitIndex() + 1 + random.nextInt(300), step, 0, 1));
                    expected.clear();
                } else if (choice < 5) {
                    applyAndDrop(log, expected, random);
                } else {
                    byte[] payload = new byte[random.nextInt(4) * random.nextInt(101)];
                    random.nextBytes(payload);
                    long index = choice < 10
                            ? random.nextLong(log.commitIndex() + 1, log.lastIndex() + 2)
                            : log.lastIndex() + 1;
                    expected.tailMap(index).clear();
                    expected.put(index, new Entry(index, step, payload));
                    log.append(expected.get(index));
                }
            }
            List<Entry> held = log.batch(log.baseIndex(), log.lastIndex(), Long.MAX_VALUE);
            assertThat(held).hasSameSizeAs(expected.values()).allSatisfy(entry -> assertSame(entry, expected));
            assertThat(log.bytesAfter(log.baseIndex()))
                    .isEqualTo(held.stream().mapToLong(EntryLog::sizeOf).sum());
        }
    }

    private static void applyAndDrop(EntryLog log, NavigableMap<Long, Entry> expected, SplittableRandom random) {
        log.commitThrough(random.nextLong(log.commitIndex(), log.lastIndex() + 1));
        for (Entry entry; (entry = log.nextCommitted()) != null; ) {
            assertSame(entry, expected);
        }
        for (long drops = random.nextLong(log.commitIndex() - log.baseIndex() + 1); drops > 0; drops--) {
            log.dropFirst();
            expected.pollFirstEntry();
        }
    }

    private static void assertSame(Entry entry, NavigableMap<Long, Entry> expected) {
        assertThat(entry.term()).isEqualTo(expected.get(entry.index()).term());
        assertThat(entry.payload()).isEqualTo(expected.get(entry.index()).payload());
    }
}
