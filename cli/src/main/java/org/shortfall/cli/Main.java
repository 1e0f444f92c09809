package org.shortfall.cli;

import java.util.List;
import org.shortfall.commands.Program;
import picocli.CommandLine;

/** The {@code shortfall} command. */
public final class Main {
    static final Program PROGRAM = new Program(
            List.of(
                    InitCommand.class,
                    NodeCommand.class,
                    UpCommand.class,
                    ReshardCommand.class,
                    AddWitnessesCommand.class,
                    SeedWitnessesCommand.class,
                    StatusCommand.class,
                    LoadCommand.class,
                    ReconcileCommand.class,
                    GetCommand.class,
                    ShortfallsCommand.class,
                    WhatIfCommand.class,
                    StressCommand.class,
                    ExposureCommand.class,
                    WhyCommand.class,
                    ActivityCommand.class,
                    DoubtsCommand.class,
                    SuspenseCommand.class,
                    BookCommand.class,
                    DismissCommand.class,
                    OverrideCommand.class,
                    ReleaseCommand.class,
                    ConfirmCommand.class,
                    ActionsCommand.class,
                    ExportCommand.class,
                    RecomputeCommand.class,
                    TokenCommand.class,
                    RenewCommand.class,
                    ReplaceCommand.class,
                    PrepareCommand.class,
                    FixSessionCommand.class,
                    BackupCommand.class,
                    AttestCommand.class,
                    AttestDownCommand.class,
                    CommandLine.HelpCommand.class),
            Main::setUp);

    private Main() {}

    public static void main(String[] arguments) {
        StandardError.restore();
        PROGRAM.main(arguments);
    }

    private static void setUp(CommandLine commands) {

        commands.getCommandSpec()
                .usageMessage()
                .footer(
                        "To try it out:",
                        "  demo    Three sites with live traffic, of which one goes dark and comes back.",
                        "  bench   The benchmark, which checks its own answers.",
                        "  check   The history checker, under random faults.");
    }
}
