package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringWriter;
import java.math.BigDecimal;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;

class AnswerCsvAgeTest {
    @Test
    void eachRowHasTheAgeThatItHasReachedWhenItIsWritten() {
        Margin margin = new Margin(BigDecimal.ONE, BigDecimal.ONE, false, false);
        AtomicLong waitedMs = new AtomicLong();
        StringWriter out = new StringWriter();

        AnswerCsv.writeWithAges(
                out,
                Stream.of("A", "B").map(name -> new Answer(name, margin, new Tag(1, 1, 1), 5, false)),
                () -> waitedMs.getAndAdd(300));

        assertThat(out.toString().lines().skip(1).map(line -> line.split(",")).map(cells -> cells[8] + " " + cells[9]))
                .containsExactly("15 false", "315 true");
    }
}
