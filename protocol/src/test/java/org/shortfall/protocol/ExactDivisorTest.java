package org.shortfall.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ExactDivisorTest {
    @Test
    void itAgreesWithEuclidAndWithDivision() {
        SplittableRandom random = new SplittableRandom(1);
        for (int run = 0; run < 20_000; run++) {
            long unit = Math.max(1, random.nextLong() >>> random.nextInt(1, Long.SIZE));
            long[] values = random.longs(random.nextInt(1, 6), 0, Long.MAX_VALUE / unit)
                    .map(times -> times * unit)
                    .toArray();
            values[0] += random.nextInt(2);
            long expected = Arrays.stream(values)
                    .mapToObj(BigInteger::valueOf)
                    .reduce(BigInteger.ZERO, BigInteger::gcd)
                    .longValue();

            ExactDivisor divisor = ExactDivisor.common(values, values.length, 0);

            assertThat(divisor.value()).isEqualTo(expected);
            for (long value : values) {
                assertThat(divisor.divide(value)).isEqualTo(value / Math.max(1, expected));
            }
        }
    }
}
