package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Runs commands as a user would. */
final class Shell {
    static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

    record Result(int exitCode, String out, String err) {}

    private Shell() {}

    /** Runs a command in this process, which saves a second for each. */
    static Result run(Object... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = Main.PROGRAM.run(
                new PrintWriter(out), new PrintWriter(err), words(arguments).toArray(String[]::new));
        return new Result(exitCode, out.toString(), err.toString());
    }

    static String output(Object... arguments) {
        Result result = run(arguments);
        assertThat(result.exitCode).as(result.err).isZero();
        return result.out;
    }

    /** Starts a command through {@code bin/shortfall}, with all its output in a file. */
    static Process start(Path log, Object... arguments) throws IOException {
        List<String> command = Stream.concat(
                        Stream.of(ROOT.resolve("bin/shortfall").toString()), words(arguments))
                .toList();
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
        builder.environment().put("SHORTFALL_NO_BUILD", "1");
        return builder.start();
    }

    private static Stream<String> words(Object... arguments) {
        return Arrays.stream(arguments).map(Object::toString);
    }
}
