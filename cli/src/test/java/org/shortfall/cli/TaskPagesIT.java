package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.shortfall.provision.Topologies;
import org.shortfall.testing.Waits;

/** Types the commands of the manual's task pages into one terminal, and requires the output that the pages show. */
@Tag("network")
class TaskPagesIT {
    private static final Path TASKS = Shell.ROOT.resolve("docs/tasks");
    private static final List<String> PAGES = List.of(
            "take-over-a-book.md",
            "a-normal-day.md",
            "option-expiry.md",
            "span.md",
            "schedules.md",
            "drop-copy.md",
            "python-feed.md");
    private static final Pattern DEFAULT_PORT = Pattern.compile("(?<=[ :])74([01][0-9])\\b");

    @TempDir
    static Path scratch;

    private static Terminal terminal;
    private static int basePort;

    @BeforeAll
    static void openTerminal() throws IOException {
        terminal = new Terminal(scratch);
        basePort = Topologies.freeBasePort();
    }

    @AfterAll
    static void closeTerminal() {
        terminal.close();
    }

    @Test
    void everyPageIsRun() throws IOException {
        try (Stream<Path> files = Files.list(TASKS)) {
            assertThat(files.map(file -> file.getFileName().toString())).containsExactlyInAnyOrderElementsOf(PAGES);
        }
    }

    @ParameterizedTest
    @FieldSource("PAGES")
    @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void eachCommandPrintsWhatThePageShows(String name) throws Exception {
        String page = Files.readString(TASKS.resolve(name));
        if (page.contains("$ python3 ") && !"true".equals(System.getenv("CI"))) {
            assumeTrue(terminal.type("command -v python3").exitCode() == 0, "This page needs python3");
        }
        List<PageCommand> commands = PageCommand.allIn(onFreePorts(page));
        assertThat(commands).isNotEmpty();
        for (PageCommand command : commands) {
            if (command.isRead()) {
                // A feed's tick is not waited for, and a starved machine can make any one answer stale.
                Waits.await(command.toString(), () -> terminal.type(command.text()), command::isAsShown);
            } else {
                assertThat(terminal.type(command.text())).matches(command::isAsShown, command.toString());
            }
        }
    }

    /** The pages use the default ports, at which the developer's own cluster may be listening. */
    private static String onFreePorts(String page) {
        return DEFAULT_PORT
                .matcher(page)
                .replaceAll(port -> String.valueOf(basePort + Integer.parseInt(port.group(1))))
                .replace(" --local", " --local --base-port " + basePort);
    }
}
