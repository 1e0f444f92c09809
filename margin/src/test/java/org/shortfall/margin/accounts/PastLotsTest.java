package org.shortfall.margin.accounts;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PastLotsTest {
    @Test
    void packedLotsReadAsAPlainMapDoesAndACopyStaysAsItWas() {
        Random random = new Random(1);
        PastLots lots = new PastLots();
        SortedMap<Integer, PastLot> plain = new TreeMap<>();
        for (int step = 0; step < 3000; step++) {
            PastLots copy = new PastLots();
            lots.copyTo(copy);
            List<PastLot> before = List.copyOf(plain.values());
            int key = random.nextInt(60);
            BigInteger digits = new BigInteger(List.of(0, 0, 12, 3000).get(random.nextInt(4)), random);
            PastLot lot = new PastLot(
                    key / 6,
                    key / 3 % 2,
                    key % 3 * 499,
                    new BigDecimal(random.nextBoolean() ? digits : digits.negate(), random.nextInt(7)));
            lots.put(lot);
            plain.compute(key, (_, _) -> digits.signum() == 0 ? null : lot);

            assertThat(lots.all()).isEqualTo(List.copyOf(plain.values()));
            assertThat(lots.of(key / 6))
                    .isEqualTo(List.copyOf(
                            plain.subMap(key / 6 * 6, key / 6 * 6 + 6).values()));
            assertThat(lots.quantity(lot.instrument(), lot.book(), lot.split())).isEqualByComparingTo(lot.quantity());
            assertThat(copy.all()).isEqualTo(before);
        }
    }
}
