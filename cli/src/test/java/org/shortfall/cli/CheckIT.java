package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The history checker against real processes, through a pause, an overload, a lost disk, a partition and a cold start. */
@Tag("network")
@Tag("realtime")
class CheckIT {
    @Test
    void everyPromiseHoldsThroughFaults(@TempDir Path folder) throws Exception {
        Path log = folder.resolve("check.log");
        Path report = folder.resolve("report.json");
        String options =
                "check --seconds 15 --scale 0.001 --patience 120 --faults partition,pause,overload,empty_disk --out";
        Process check = Shell.start(
                log,
                Stream.concat(Stream.of(options.split(" ")), Stream.of(report)).toArray());
        try {
            assertThat(check.waitFor(Duration.ofMinutes(6))).as("it ends").isTrue();
            assertThat(check.exitValue()).as(Files.readString(log)).isZero();
        } finally {
            check.destroy();
        }
        JsonNode checked = new ObjectMapper().readTree(report.toFile()).get("checked");
        assertThat(checked.fieldNames())
                .toIterable()
                .contains(
                        "partitions judged",
                        "fills answered saved",
                        "fills answered conflict",
                        "answers marked fresh",
                        "answers marked stale",
                        "answers recomputed",
                        "answers flagged suspect_mark",
                        "answers flagged rejected_report",
                        "answers flagged undated_opening",
                        "answers clear of a staged doubt",
                        "doubts ended",
                        "lists of doubts",
                        "stream flags",
                        "stream changes");
    }
}
