package org.shortfall.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NotesFileTest {
    @Test
    void anyNameOutlastsARestartAndTheFileGoesWithTheLastNote(@TempDir Path folder) {
        Path path = folder.resolve("notes");
        Map<String, String> notes = Map.of("late.Zürich = desk: #1\\", "Zürich = desk: #1\\");
        try (NotesFile file = new NotesFile(path)) {
            file.set(notes);
        }
        try (NotesFile file = new NotesFile(path)) {
            assertThat(file.notes()).isEqualTo(notes);
            file.set(Map.of());
        }

        assertThat(folder).isEmptyDirectory();
    }
}
