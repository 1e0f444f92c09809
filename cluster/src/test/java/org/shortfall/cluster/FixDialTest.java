package org.shortfall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.model.InvalidInputException;

class FixDialTest {
    @Test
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

    @Test
    void clearTextIsKeptOnLoopbackAndWhereItIsStated(@TempDir Path folder) throws IOException {
        for (String host : List.of("'127.0.0.1'", "'venue.example'\ntls = false")) {
            Path file = Files.writeString(folder.resolve("dial.toml"), "port = 9876\nnodes = ['a1']\nhost = " + host);
            Files.writeString(file, TomlFiles.format(1, TomlFiles.read(file, 1, FixDial.class)));

            assertThat(TomlFiles.read(file, 1, FixDial.class).tls()).isFalse();
        }
    }
}
