package org.shortfall.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.shortfall.model.InvalidInputException;

class BytesTest {
    @Test
    void columnsOfEveryWidthRoundTrip() {
        SplittableRandom random = new SplittableRandom(1);
        for (int bits = 1; bits <= Long.SIZE; bits++) {
            for (int count = 0; count < 70; count++) {
                int shift = Long.SIZE - bits;
                long scale = random.nextBoolean() ? 1 : 1000;
                long[] values =
                        random.longs(count).map(v -> (v >> shift) * scale).toArray();
                ByteReader in =
                        new ByteReader(new ByteWriter(0).column(values, count).toArray());
                long[] read = new long[count];
                in.column(read, count);
                in.expectEnd();
                assertThat(read).isEqualTo(values);
            }
        }
    }

    @Test
    void aColumnsExponentIsTheLargestThatDividesIt() {
        SplittableRandom random = new SplittableRandom(2);
        for (int trial = 0; trial < 100_000; trial++) {
            long power = Packing.powerOfTen(random.nextInt(Packing.MAX_EXPONENT + 1));
            long any = trial == 0 ? Long.MIN_VALUE : random.nextLong() >> random.nextInt(Long.SIZE);
            long value = random.nextBoolean() ? any / power * power : any << random.nextInt(12);
            int expected = Packing.MAX_EXPONENT;
            while (value % Packing.powerOfTen(expected) != 0) {
                expected--;
            }

            assertThat(Packing.sharedExponent(new long[] {0, value}, 2)).isEqualTo(expected);
            assertThat(Packing.divisor(expected).divide(value)).isEqualTo(value / Packing.powerOfTen(expected));
        }
    }

    @Test
    void scalarsRoundTripAndEveryTruncationIsRefused() {
        byte[] bytes = new ByteWriter(0)
                .varint(-1)
                .signed(Long.MIN_VALUE)
                .i32(-2)
                .i64(-3)
                .string("Zürich")
                .toArray();
        assertThat(scalars(bytes)).containsExactly(-1L, Long.MIN_VALUE, -2, -3L, "Zürich");
        for (int length = 0; length < bytes.length; length++) {
            byte[] cut = Arrays.copyOf(bytes, length);
            assertThatThrownBy(() -> scalars(cut)).isInstanceOf(InvalidInputException.class);
        }
    }

    @Test
    void aVarintOfAnyWidthTakesAsFewBytesAsItCan() {
        for (int bits = 1; bits <= Long.SIZE; bits++) {
            for (long value : new long[] {1L << (bits - 1), -1L >>> -bits, 0x9E3779B97F4A7C15L >>> -bits}) {
                byte[] bytes = new ByteWriter(0).varint(value).toArray();
                assertThat(bytes).hasSize(Math.ceilDiv(bits, 7));
                assertThat(new ByteReader(bytes).varint()).isEqualTo(value);
            }
        }
    }

    private static Object[] scalars(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new Object[] {in.varint(), in.signed(), in.i32(), in.i64(), in.string()};
    }
}
