package org.shortfall.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** These journals hold the cases that a version got wrong. Their tags must keep that version's figures, so each fix needs its gate. */
class ReleasedCasesTest {
    static List<Arguments> cases() throws IOException {
        List<Arguments> cases = new ArrayList<>();
        for (int version : new int[] {6, 7}) {
            Path archive = Path.of("src/test/resources/released/version-%d-cases.zip".formatted(version));
            try (FileSystem zip = FileSystems.newFileSystem(archive)) {
                namesIn(zip.getPath("/")).forEach(name -> cases.add(Arguments.of(archive, name)));
            }
        }
        return cases;
    }

    @ParameterizedTest
    @MethodSource("cases")
    void theJournalGivesTheSameOutcomesAnswersAndStateHashes(Path archive, String name, @TempDir Path data)
            throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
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
