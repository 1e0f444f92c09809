package org.shortfall.harness.command;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.commands.Subcommand;
import org.shortfall.harness.history.CheckReport;
import org.shortfall.harness.history.Checker;
import org.shortfall.harness.history.LocalCheck;
import org.shortfall.harness.history.faults.Fault;
import org.shortfall.harness.history.judge.Isolation;
import org.shortfall.harness.local.LocalCluster;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.model.InvalidInputException;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The history checker. */
@Command(
        name = "check",
        description = {
            "Check the promises from outside, with clients at every site, while nodes fail.",
            "It adds accounts, instruments and feeds of its own to the cluster, and leaves them there."
        })
final class CheckCommand extends Subcommand {
    @Option(names = "--seconds", paramLabel = "N", description = "How long the faults last. Default: 60.")
    private int seconds = 60;

    @Option(names = "--seed", paramLabel = "S", description = "Draws the faults and the traffic. Default: 1.")
    private long seed = 1;

    @Option(
            names = "--patience",
            paramLabel = "SECONDS",
            description = "How long the cluster may take to serve everywhere after a fault. Default: 60.")
    private int patienceS = 60;

    @Option(
            names = "--recompute-every",
            paramLabel = "SECONDS",
            description = "How often one node recomputes recent answers from its files. Default: 10.")
    private int recomputeEveryS = 10;

    @Option(names = "--out", paramLabel = "FILE", description = "Also write the report as JSON, with every outage.")
    private @Nullable Path outFile;

    @ArgGroup(exclusive = false, heading = "On a local cluster of its own, with random faults:%n")
    private @Nullable OwnCluster own;

    @ArgGroup(exclusive = false, heading = "On a running cluster, with faults from elsewhere:%n")
    private @Nullable GivenCluster given;

    static final class OwnCluster extends OwnClusterOptions {
        @Option(
                names = "--scale",
                paramLabel = "X",
                defaultValue = "0.005",
                description = "The benchmark's load to run beside it. Default: 0.005.")
        double scale = 0.005;

        @Option(
                names = "--faults",
                paramLabel = "KIND",
                split = ",",
                description = "Draw only from these, and each at least once. Default: all of ${COMPLETION-CANDIDATES}.")
        List<Fault> faults = new ArrayList<>();

        @Option(names = "--logs", paramLabel = "DIR", description = "Copy the nodes' logs here at the end.")
        @Nullable
        Path logs;
    }

    static final class GivenCluster {
        @Option(names = "--cluster", paramLabel = "DIR", required = true, description = "The cluster's folder.")
        Path path = Path.of("");

        @Option(
                names = "--partitions",
                paramLabel = "FILE",
                description =
                        "Lines of SITE FROM TO, in seconds since 1970, when a site was surely cut off. It is read again at the end.")
        @Nullable
        Path partitions;

        List<Isolation> readPartitions(ClusterFolder folder) throws IOException {
            return partitions == null ? List.of() : Isolation.read(partitions, folder.config());
        }
    }

    @Override
    protected void run() throws IOException {
        Checker.Options options =
                new Checker.Options(seed, seconds, Duration.ofSeconds(patienceS), Duration.ofSeconds(recomputeEveryS));
        if (own != null && given != null) {
            throw new InvalidInputException(
                    "--shards, --scale, --faults, --scratch and --logs don't go with --cluster");
        }
        if (outFile != null) {
            // Fails now, and not after a long run, if it can't be written.
            Files.writeString(outFile, "");
        }
        CheckReport report = given == null
                ? onOwnCluster(options, Objects.requireNonNullElse(own, new OwnCluster()))
                : onGivenCluster(options, given);
        report.print(out());
        if (outFile != null) {
            new ObjectMapper().writeValue(outFile.toFile(), report);
        }
        if (!report.passed()) {
            throw new IllegalStateException("promises were broken: " + report.broken());
        }
    }

    private CheckReport onOwnCluster(Checker.Options options, OwnCluster own) throws IOException {
        LocalCluster.Options cluster = own.cluster(LocalCheck::snapshottingOften);
        List<Fault> possible = Stream.of(Fault.values())
                .filter(fault -> cluster.hasWitnesses() || !fault.needsWitnesses())
                .toList();
        List<Fault> faults = own.faults.isEmpty() ? possible : own.faults;
        for (Fault fault : faults) {
            if (!possible.contains(fault)) {
                throw new InvalidInputException(
                        "the fault " + fault.name().toLowerCase(Locale.ROOT) + " needs --witnesses");
            }
        }
        return new LocalCheck(options, new BookShape(own.scale, seed, false), faults, own.faults.size(), err()::println)
                .run(cluster, own.logs);
    }

    private CheckReport onGivenCluster(Checker.Options options, GivenCluster given) throws IOException {
        ClusterFolder folder = ClusterFolder.open(given.path);
        var _ = given.readPartitions(folder);
        try (Checker checker = Checker.start(folder, options, err()::println)) {
            checker.scene().sleep(Duration.ofSeconds(seconds).toNanos());
            checker.finish();
            return checker.report(given.readPartitions(folder));
        }
    }
}
