package org.shortfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NameNumbersTest {
    /** Probing past each of them in turn would take 34 billion comparisons. */
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void namesThatShareAHashAreFoundQuickly() {
        List<String> names = List.of("");
        for (int pair = 0; pair < 18; pair++) {
            names = names.stream()
                    .flatMap(name -> Stream.of(name + "Aa", name + "BB"))
                    .toList();
        }
        NameNumbers numbers = new NameNumbers();
        for (String name : names) {
            assertThat(numbers.find(name)).isEqualTo(NameNumbers.UNKNOWN);
            numbers.add(name);
        }
        assertThat(names.stream().mapToInt(numbers::find).toArray())
                .isEqualTo(IntStream.range(0, names.size()).toArray());
    }
}
