package org.shortfall.fix;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class GapWatchTest {
    @Test
    void aGapThatIsFilledJustBeforeALogoutIsClosed() throws InterruptedException {
        BlockingQueue<Pipeline.Step> saved = new LinkedBlockingQueue<>();
        try (Pipeline pipeline = new Pipeline("test", steps -> {
            steps.stream().filter(step -> !(step instanceof Pipeline.Then)).forEach(saved::add);
            return CompletableFuture.completedFuture(() -> {});
        })) {
            GapWatch watch = new GapWatch("V", "a1", pipeline);
            watch.update(0, false, true);
            Thread.sleep(Resends.PATIENCE.plusMillis(50));
            watch.update(1, true, true);
            assertThat(saved.poll(30, SECONDS)).isInstanceOf(Pipeline.OpenGap.class);

            watch.update(0, false, true);
            assertThat(saved.poll(30, SECONDS)).isEqualTo(new Pipeline.CloseGap("V@a1"));
        }
    }
}
