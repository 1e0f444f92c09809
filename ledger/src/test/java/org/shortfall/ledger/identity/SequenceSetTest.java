package org.shortfall.ledger.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

class SequenceSetTest {
    private static final int SPAN = 200_000;

    @ParameterizedTest
    @ValueSource(longs = {0, 65_000, 1L << 40, Long.MAX_VALUE - SPAN})
    void itAgreesWithABitSetAndWithItsOwnRestoredCopy(long base) {
        Random random = new Random(base);
        BitSet expected = new BitSet();
        SequenceSet steady = new SequenceSet();
        SequenceSet restored = new SequenceSet();
        for (int step = 0; step < 100_000; step++) {
            int first = random.nextInt(SPAN);
            assertThat(restored.contains(base + first)).isEqualTo(expected.get(first));
            if (random.nextInt(1000) == 0) {
                int last = Math.min(SPAN - 1, first + random.nextInt(4000));
                expected.set(first, last + 1);
                assertThat(restored.settle(base + first, base + last))
                        .isEqualTo(steady.settle(base + first, base + last));
                restored = read(bytes(restored));
            } else if (!expected.get(first)) {
                expected.set(first);
                steady.add(base + first);
                restored.add(base + first);
            }
        }
        assertThat(bytes(restored)).isEqualTo(bytes(steady));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 10, 200})
    void risingNumbersAreKeptJustAsTheSameOnesInAnyOrder(int mostStep) {
        Random random = new Random(mostStep);
        List<Long> numbers = new ArrayList<>();
        SequenceSet rising = new SequenceSet();
        for (long number = 0; number < SPAN; number += 1 + random.nextInt(mostStep)) {
            assertThat(rising.contains(number)).isFalse();
            assertThat(rising.add(number)).isTrue();
            numbers.add(number);
            assertThat(rising.add(numbers.get(Math.max(0, numbers.size() - 1 - random.nextInt(100)))))
                    .isFalse();
        }
        SequenceSet shuffled = new SequenceSet();
        Collections.shuffle(numbers, random);
        numbers.forEach(shuffled::add);

        assertThat(bytes(rising)).isEqualTo(bytes(shuffled));
    }

    @Test
    void aSettledNumberIsNeverTheHighest() {
        SequenceSet set = new SequenceSet();
        set.settle(10, 20);

        assertThat(set.add(20)).isFalse();
        assertThat(read(bytes(set)).add(20)).isFalse();
        assertThat(set.add(21)).isTrue();
    }

    @Test
    void consecutiveNumbersTakeConstantSpaceWithoutBeingSettled() {
        SequenceSet set = new SequenceSet();
        for (long number = 1; number <= 3_000_000; number++) {
            set.add(number);
        }

        assertThat(set.sizeBytes()).isLessThan(20_000);
        assertThat(set.contains(0)).isFalse();
        assertThat(set.contains(1_000_000)).isTrue();
        assertThat(set.contains(3_000_001)).isFalse();
    }

    private static byte[] bytes(SequenceSet set) {
        ByteWriter out = new ByteWriter();
        set.writeTo(out);
        return out.toArray();
    }

    private static SequenceSet read(byte[] bytes) {
        SequenceSet set = new SequenceSet();
        set.readFrom(new ByteReader(bytes));
        return set;
    }
}
