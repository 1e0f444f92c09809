package org.shortfall.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import org.shortfall.model.rows.RowKind;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The {@code shortfall} command. */
@Command(
        name = "shortfall",
        description = "A replicated margin engine.",
        scope = ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        versionProvider = Main.Version.class,
        sortOptions = false,
        usageHelpAutoWidth = true,
        subcommands = {
            DemoCommand.class,
            InitCommand.class,
            NodeCommand.class,
            UpCommand.class,
            StatusCommand.class,
            LoadCommand.class,
            GetCommand.class,
            ShortfallsCommand.class,
            WhatIfCommand.class,
            WhyCommand.class,
            SuspenseCommand.class,
            OverrideCommand.class,
            ReleaseCommand.class,
            ActionsCommand.class,
            ExportCommand.class,
            RecomputeCommand.class,
            TokenCommand.class,
            AttestCommand.class,
            BenchCommand.class,
            CheckCommand.class,
            CommandLine.HelpCommand.class
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(run(utf8(FileDescriptor.out), utf8(FileDescriptor.err), arguments));
    }

    static int run(PrintWriter out, PrintWriter err, String... arguments) {
        int exitCode = new CommandLine(new Main())
                .setOut(out)
                .setErr(err)
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(RowKind.class, LoadCommand::kindNamed)
                .setParameterExceptionHandler(Failures::reportUsage)
                .setExecutionExceptionHandler((failure, command, _) -> Failures.report(failure, command.getErr()))
                .execute(arguments);
        if (out.checkError() && exitCode == 0) {
            err.println("shortfall: the output could not be written in full");
            return Failures.EXIT_CODE;
        }
        return exitCode;
    }

    private static PrintWriter utf8(FileDescriptor descriptor) {
        return new PrintWriter(new FileOutputStream(descriptor), true, StandardCharsets.UTF_8);
    }

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"shortfall " + Main.class.getPackage().getImplementationVersion()};
        }
    }
}
