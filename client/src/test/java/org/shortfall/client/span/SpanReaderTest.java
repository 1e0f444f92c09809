package org.shortfall.client.span;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

class SpanReaderTest {
    @Test
    void readingStopsAtTheLimitOfSize() {
        InputStream in = new ByteArrayInputStream(("<spanFile>" + " ".repeat(100_000)).getBytes(UTF_8));

        assertThatThrownBy(() -> SpanReader.read(in, 1, 50_000, _ -> {})).hasMessageContaining("past the limit");
    }
}
