package org.shortfall.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class QueuedLogTest {
    @Test
    void aReaderThatStallsHoldsNobodyUpAndThenHearsWhatItMissed() {
        CompletableFuture<Boolean> reading = new CompletableFuture<>();
        ByteArrayOutputStream read = new ByteArrayOutputStream() {
            @SuppressWarnings("UnsynchronizedOverridesSynchronized") // The size is read while this waits.
            @Override
            public void write(byte[] bytes, int offset, int length) {
                reading.join();
                super.write(bytes, offset, length);
            }
        };
        QueuedLog log = new QueuedLog(new PrintStream(read, false, UTF_8));
        PrintStream lines = log.asPrintStream();
        int lineBytes = 128;
        int fitting = QueuedLog.MOST_QUEUED_BYTES / lineBytes;
        for (int line = 0; line < fitting + 10; line++) {
            lines.println("%0127d".formatted(line));
        }
        log.drain(Duration.ofMillis(1));
        assertThat(read.size()).isZero();

        reading.complete(true);
        log.drain(Duration.ofSeconds(20));
        List<String> written = read.toString(UTF_8).lines().toList();
        assertThat(written.subList(0, fitting)).map(Integer::valueOf).isSorted().endsWith(fitting - 1);
        assertThat(written).hasSize(fitting + 1).last().asString().contains("1280 bytes of this log were dropped");
    }
}
