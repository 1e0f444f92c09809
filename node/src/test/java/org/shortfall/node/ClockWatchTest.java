package org.shortfall.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClockWatchTest {
    @Test
    void warnsOnceOfEachSpellInWhichTheClockIsOut() {
        List<String> log = new ArrayList<>();
        ClockWatch watch = new ClockWatch(log::add);
        LongStream.of(0, 20, 140, 141, 49, 51, 3, 0, -80).forEach(watch::note);
        assertThat(log)
                .satisfiesExactly(
                        line -> assertThat(line).contains("140 ms ahead", "stale"),
                        line -> assertThat(line).contains("is back"),
                        line -> assertThat(line).contains("80 ms behind"));
    }
}
