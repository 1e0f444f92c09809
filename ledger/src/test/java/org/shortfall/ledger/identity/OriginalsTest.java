package org.shortfall.ledger.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Original;

class OriginalsTest {
    private static final int GENERATION = 1 << 16;
    private static final int SOURCES = 3;

    private static void add(Originals originals, Numbering numbering, long from, long to) {
        for (long n = from; n < to; n++) {
            originals.add((int) (n % SOURCES), numbering.of(n / SOURCES), 31 * n, 1000 * n);
        }
    }

    private static List<byte[]> bytes(Items items) {
        List<byte[]> written = new ArrayList<>();
        for (int i = 0; i < items.count(); i++) {
            ByteWriter item = new ByteWriter();
            items.writer().accept(item, i);
            written.add(item.toArray());
        }
        return written;
    }

    private static void restore(Section section, Items items) {
        bytes(items).forEach(item -> section.restore(new ByteReader(item)));
    }

    @ParameterizedTest
    @EnumSource
    void everyOriginalIsInMemoryOrPassedOnAndARestoredCopyGoesOnAlike(Numbering numbering) {
        long frozenAt = 2 * Originals.IN_MEMORY + 1234;
        long count = frozenAt + 3 * GENERATION;
        Originals live = new Originals(GENERATION);
        PlainIndex index = new PlainIndex();
        live.passTo(index);
        add(live, numbering, 0, frozenAt);
        Items frozen = live.freeze();
        Items frozenReach = live.reach.freeze();
        add(live, numbering, frozenAt, count);

        Originals restored = new Originals(GENERATION);
        restore(restored, frozen);
        restore(restored.reach, frozenReach);
        add(restored, numbering, frozenAt, count);
        assertThat(bytes(restored.freeze())).containsExactlyElementsOf(bytes(live.freeze()));
        assertThat(bytes(restored.reach.freeze())).containsExactlyElementsOf(bytes(live.reach.freeze()));

        Span indexed = live.indexed();
        assertThat(count - indexed.from()).isGreaterThanOrEqualTo((long) Reach.GENERATIONS * GENERATION);
        assertThat(LongStream.range(indexed.to(), count))
                .allMatch(n -> new Original.Saved(31 * n, 1000 * n)
                        .equals(restored.find((int) (n % SOURCES), numbering.of(n / SOURCES))));
        for (long n : new long[] {indexed.from(), indexed.to() - 1}) {
            Lookup lookup = new Lookup((int) (n % SOURCES), numbering.of(n / SOURCES), indexed);
            assertThat(live.find(lookup.source(), lookup.sequence())).isNull();
            assertThat(index.find(lookup)).isEqualTo(new Original.Saved(31 * n, 1000 * n));
        }
        assertThat(LongStream.range(0, indexed.from()))
                .isNotEmpty()
                .allMatch(n -> live.ifNotIndexed((int) (n % SOURCES), numbering.of(n / SOURCES))
                        .equals(Original.Missing.UNKNOWN));
    }

    @Test
    void aSnapshotIsWholeThoughLaterOriginalsReuseTheMemoryOfDroppedOnes() {
        Originals originals = new Originals(GENERATION);
        add(originals, Numbering.CONSECUTIVE, 0, 2L * Originals.IN_MEMORY);
        Items atOnce = originals.freeze();
        List<byte[]> expected = bytes(atOnce);
        atOnce.release().run();
        Items late = originals.freeze();

        add(originals, Numbering.CONSECUTIVE, 2L * Originals.IN_MEMORY, 4L * Originals.IN_MEMORY);
        assertThat(bytes(late)).containsExactlyElementsOf(expected);
    }

    @Test
    void aNumberAboveAllThatWereForgottenWasNeverSavedHere() {
        Originals originals = new Originals(GENERATION);
        add(originals, Numbering.CONSECUTIVE, 0, 12L * GENERATION);
        assertThat(originals.indexed().from()).isEqualTo(3L * GENERATION);
        assertThat(originals.ifNotIndexed(0, GENERATION - 1)).isEqualTo(Original.Missing.UNKNOWN);
        assertThat(originals.ifNotIndexed(0, GENERATION)).isEqualTo(Original.Missing.ELSEWHERE);
    }

    @Test
    void chainsSurviveOrdinalsOfMoreThan32Bits() {
        OriginalTable table = new OriginalTable(2 * OriginalBlock.ROWS);
        table.restartAt((1L << Integer.SIZE) - OriginalBlock.ROWS);
        for (int n = 0; n < 2 * OriginalBlock.ROWS; n++) {
            table.add(0, Numbering.HASHES.of(n), n, 0);
        }
        for (int n = 0; n < 4 * OriginalBlock.ROWS; n++) {
            assertThat(table.find(0, Numbering.HASHES.of(n)))
                    .isEqualTo(n < 2 * OriginalBlock.ROWS ? new Original.Saved(n, 0) : null);
        }
    }

    @Test
    void numbersThatCollideInOneTableAreSpreadOutInAnother() {
        OriginalTable known = new OriginalTable(1 << 16);
        OriginalTable other = new OriginalTable(1 << 16);

        long chains = LongStream.iterate(0, number -> number + 4096)
                .filter(number -> known.chain(1, number) == 0)
                .limit(50)
                .map(number -> other.chain(1, number))
                .distinct()
                .count();

        assertThat(chains).isGreaterThan(25);
    }
}
