package org.shortfall.harness.results;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.harness.report.BenchReport;
import org.shortfall.harness.report.ReportText;

class ReleasedResultsTest {
    @Test
    void aFileThatAReleaseSavedIsStillReported(@TempDir Path scratch) throws IOException {
        Path file = scratch.resolve("results.json");
        try (InputStream saved =
                new GZIPInputStream(Files.newInputStream(Path.of("src/test/resources/results-of-0.3.0.json.gz")))) {
            Files.copy(saved, file);
        }
        assertThat(ReportText.of(BenchReport.of(ResultFiles.read(file, Results.class))))
                .contains("712 fills acknowledged", "Wrong: 0. Checked 360 final answers", "stolen unknown");
    }
}
