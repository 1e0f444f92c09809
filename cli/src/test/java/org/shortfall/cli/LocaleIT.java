package org.shortfall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host's language must change neither the C library's error messages nor the digits that the program writes. */
class LocaleIT {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"LANG", "LC_ALL", "LC_CTYPE"})
    void theLauncherPassesOnOnlyTheHostsCharacterSet(String variable) throws Exception {
        Files.writeString(folder.resolve("release"), "JAVA_VERSION=\"25\"\n");
        Path java = Files.createDirectory(folder.resolve("bin")).resolve("java");
        Files.writeString(java, "#!/bin/sh\nexec env\n");
        Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));

        String environment = launch(
                Map.of(
                        "JAVA_HOME",
                        folder.toString(),
                        variable,
                        "de_DE.UTF-8",
                        "LC_MESSAGES",
                        "fr_FR.UTF-8",
                        "LANGUAGE",
                        "de"),
                "status");

        assertThat(environment.lines().filter(line -> line.matches("(LANG|LC_)\\w*=.*")))
                .containsExactlyInAnyOrder("LANG=C", "LC_CTYPE=de_DE.UTF-8");
    }

    @Test
    void numbersAreWrittenInAsciiDigitsWhateverTheJvmsLocale() throws Exception {
        Map<String, String> arabic = Map.of("SHORTFALL_JAVA_OPTS", "-Duser.language=ar -Duser.country=SA");
        String cluster = folder.resolve("cluster").toString();
        launch(arabic, "init", cluster, "--local", "--shards", "2");

        assertThat(launch(arabic, "reshard", "--cluster", cluster, "--shards", "1"))
                .contains("2 shards");
    }

    private static String launch(Map<String, String> environment, String... arguments)
            throws IOException, InterruptedException {
        ProcessBuilder builder =
                new ProcessBuilder(Path.of("../bin/shortfall").toAbsolutePath().toString());
        builder.command().addAll(List.of(arguments));
        builder.environment().keySet().removeIf(name -> name.matches("LANG.*|LC_.*"));
        builder.environment().put("SHORTFALL_NO_BUILD", "1");
        builder.environment().putAll(environment);
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        process.waitFor();
        return output;
    }
}
