package org.shortfall.commands;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import org.shortfall.model.Build;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/**
 * Runs one of some subcommands under the name {@code shortfall}.
 *
 * @param setUp makes the program's own changes to the parser
 */
public record Program(List<Class<?>> subcommands, Consumer<CommandLine> setUp) {
    /** What a shell reports for a program that its reader's closing of the pipe has ended. */
    private static final int BROKEN_PIPE_EXIT_CODE = 141;

    private static final int FILE_TYPE_BITS = 0xF000;
    private static final int PIPE_TYPE = 0x1000;

    @Command(
            name = "shortfall",
            description = "A replicated margin engine.",
            scope = ScopeType.INHERIT,
            mixinStandardHelpOptions = true,
            versionProvider = BuildVersion.class,
            sortOptions = false,
            usageHelpAutoWidth = true)
    private static final class Root {}

    /** Runs on this process's own streams, and exits. */
    public void main(String... arguments) {
        // Formatted numbers reach replicated state and stored files, and some locales have digits of their own.
        Locale.setDefault(Locale.ROOT);
        PrintWriter out = utf8(FileDescriptor.out);
        PrintWriter err = utf8(FileDescriptor.err);
        int exitCode = execute(out, err, arguments);
        System.exit(
                exitCode == 0 && out.checkError() && outputIsAPipe()
                        ? BROKEN_PIPE_EXIT_CODE
                        : checked(exitCode, out, err));
    }

    /** Returns the exit code. */
    public int run(PrintWriter out, PrintWriter err, String... arguments) {
        return checked(execute(out, err, arguments), out, err);
    }

    private int execute(PrintWriter out, PrintWriter err, String... arguments) {
        CommandLine commands = new CommandLine(new Root());
        subcommandsFor(arguments).forEach(commands::addSubcommand);
        setUp.accept(commands);
        return commands.setOut(out)
                .setErr(err)
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler(Failures::reportUsage)
                .setExecutionExceptionHandler((failure, command, _) -> Failures.report(failure, command.getErr()))
                .execute(arguments);
    }

    private static int checked(int exitCode, PrintWriter out, PrintWriter err) {
        if (out.checkError() && exitCode == 0) {
            err.println("shortfall: the output could not be written in full");
            return Failures.EXIT_CODE;
        }
        return exitCode;
    }

    /** A write to a pipe fails only when its reader, such as {@code head}, has had enough. */
    private static boolean outputIsAPipe() {
        try {
            return ((Integer) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE_BITS) == PIPE_TYPE;
        } catch (IOException _) {
            return false;
        }
    }

    /** Preparing every subcommand would take a fifth of a short command's time. */
    private List<Class<?>> subcommandsFor(String... arguments) {
        List<Class<?>> named = subcommands.stream()
                .filter(type -> {
                    Command command = Objects.requireNonNull(type.getAnnotation(Command.class));
                    return arguments.length > 0 && command.name().equals(arguments[0]) && !command.helpCommand();
                })
                .toList();
        return named.isEmpty() ? subcommands : named;
    }

    private static PrintWriter utf8(FileDescriptor descriptor) {
        return new PrintWriter(new FileOutputStream(descriptor), true, StandardCharsets.UTF_8);
    }

    static final class BuildVersion implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"shortfall " + Build.VERSION};
        }
    }
}
