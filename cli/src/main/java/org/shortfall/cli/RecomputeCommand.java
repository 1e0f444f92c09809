package org.shortfall.cli;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.audit.Audit;
import org.shortfall.audit.LentThreads;
import org.shortfall.commands.Subcommand;
import org.shortfall.ledger.Census;
import org.shortfall.model.Answer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "recompute",
        description = "Print every account's answer as CSV, from one node's files, by the reference calculation.")
final class RecomputeCommand extends Subcommand {
    @Parameters(paramLabel = "DATA_FOLDER", description = "A node's data folder or archive. The node may be running.")
    private Path folder;

    @Option(names = "--position", paramLabel = "P", description = "Stop here. Default: the last committed position.")
    private @Nullable Long position;

    @Option(names = "--archive", paramLabel = "DIR", description = "The node's archive, for older positions.")
    private @Nullable Path archive;

    @Override
    protected void run() {
        Audit audit = Audit.of(folder, archive);
        LentThreads everyCore = task -> IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(_ -> task.run());
        Census census = position == null ? audit.recompute(everyCore) : audit.recompute(position, everyCore);
        AnswerCsv.writeWithoutAges(
                out(),
                census.accounts().stream()
                        .map(value ->
                                new Answer(value.account(), value.margin(), census.tag(), Answer.UNKNOWN_AGE, true)));
    }
}
