package org.shortfall.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** These journals hold the cases that version 6 got wrong. Their tags must keep version 6's figures, so each fix needs its gate. */
class ReleasedCasesTest {
    private static final Path CASES = Path.of("src/test/resources/released/version-6-cases.zip");

    static List<String> cases() throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(CASES)) {
            return namesIn(zip.getPath("/"));
        }
    }

    @ParameterizedTest
    @MethodSource("cases")
    void theJournalGivesTheSameOutcomesAnswersAndStateHashes(String name, @TempDir Path data) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(CASES)) {
            for (String file : namesIn(zip.getPath(name))) {
                Files.copy(zip.getPath(name, file), data.resolve(file));
            }
        }

        assertThat(Transcript.of(data, 0, 2))
                .as(name)
                .containsExactlyElementsOf(Files.readAllLines(data.resolve("transcript.txt")));
    }

    private static List<String> namesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }
}
