package org.shortfall.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class InputWorkTest {
    @Test
    void neitherEpochsNorBackgroundTasksCount() {
        InputWork work = new InputWork();
        LongConsumer endTask = work.addThread();

        work.onEpochSlice(700);
        endTask.accept(720);
        work.onBackgroundTask();
        endTask.accept(5_000);
        endTask.accept(3);

        assertThat(work.takeNs()).isEqualTo(23);
    }
}
