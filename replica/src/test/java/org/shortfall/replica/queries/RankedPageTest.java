package org.shortfall.replica.queries;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RankedPageTest {
    @ParameterizedTest
    @CsvSource({"0, 0", "0, 100", "3000, 50", "9990, 100", "2147483647, 2147483647"})
    void itGivesWhatAStableSortOfEverythingWould(int offset, int limit) {
        int[] amounts = new Random(1).ints(10_000, -50, 50).toArray();
        RankedPage<Integer> page = new RankedPage<>(offset, limit);
        IntStream.range(0, amounts.length).forEach(row -> page.add(row, BigDecimal.valueOf(amounts[row])));

        assertThat(page.count()).isEqualTo(amounts.length);
        assertThat(page.items())
                .isEqualTo(IntStream.range(0, amounts.length)
                        .boxed()
                        .sorted(Comparator.comparingInt(row -> -Math.abs(amounts[row])))
                        .skip(offset)
                        .limit(limit)
                        .toList());
    }
}
