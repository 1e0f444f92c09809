package org.shortfall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.InvalidInputException;

class FixDialTest {
    @Test
    @ExpectedToFail(
            value = "A table that omits tls sends its password and fills in clear",
            withExceptions = AssertionError.class)
    void aTableForAnotherHostThatOmitsTlsIsRefusedOrEncrypted(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("dial.toml"), """
                host = "venue.example"
                port = 9876
                nodes = ["a1"]
                password_file = "venue.password"
                """);

        try {
            assertThat(TomlFiles.read(file, 1, FixDial.class).tls()).as("tls").isTrue();
        } catch (InvalidInputException e) {
            assertThat(e).hasMessageContaining("tls");
        }
    }
}
