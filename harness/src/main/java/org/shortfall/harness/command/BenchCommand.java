package org.shortfall.harness.command;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.commands.Subcommand;
import org.shortfall.harness.bench.Bench;
import org.shortfall.harness.bench.BookLoader;
import org.shortfall.harness.bench.Outage;
import org.shortfall.harness.bench.Running;
import org.shortfall.harness.floor.FloorCluster;
import org.shortfall.harness.gateways.Gateways;
import org.shortfall.harness.local.LocalCluster;
import org.shortfall.harness.results.Results;
import org.shortfall.harness.results.Run;
import org.shortfall.harness.results.TrafficShare;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.Workload;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The benchmark: on a cluster of its own, on a given one, or one part of a run on many hosts. */
@Command(
        name = "bench",
        description = {
            "Run the seeded benchmark and check its answers, on a local cluster of its own unless given --cluster.",
            "On many hosts: run `bench load` once; then `bench --site` at each site, all with the same options and --start-at; then `bench report` on their --out files."
        },
        subcommands = {BenchLoadCommand.class, BenchReportCommand.class, BenchFloorCommand.class, BenchCsvCommand.class
        })
final class BenchCommand extends Subcommand {
    @Mixin
    private BookOptions book = new BookOptions();

    @Mixin
    private TrafficOptions traffic = new TrafficOptions();

    @Mixin
    private ReportOptions report = new ReportOptions();

    @ArgGroup(exclusive = false, heading = "On a local cluster of its own:%n")
    private @Nullable OwnCluster own;

    @ArgGroup(exclusive = false, heading = "On a running cluster, which must hold nothing else:%n")
    private @Nullable GivenCluster given;

    static final class OwnCluster extends OwnClusterOptions {
        @Option(
                names = "--outage",
                paramLabel = "HOW",
                description =
                        "kill or dark: lose the leader's site for the middle third of the run. replica: kill its nodes, but not its witnesses.")
        @Nullable
        Outage outage;
    }

    static final class GivenCluster {
        @Option(names = "--cluster", paramLabel = "DIR", required = true, description = "The cluster's folder.")
        Path path = Path.of("");

        @Option(names = "--floor", description = "Measure the floor too, against the servers of `bench floor`.")
        boolean floor;

        @ArgGroup(exclusive = false)
        @Nullable
        OnePart part;
    }

    static final class OnePart {
        @Option(
                names = "--site",
                paramLabel = "S",
                required = true,
                description = "Send only this site's traffic, and leave the check to `bench report`.")
        String site = "";

        @Option(
                names = "--start-at",
                paramLabel = "TIME",
                required = true,
                description = "When the run starts, in whole seconds since 1970.")
        long startS;

        @Option(
                names = "--part",
                paramLabel = "K/N",
                description =
                        "Send part K of the site's traffic, which N processes share; N is at most 6. Default: 1/1.")
        String part = "1/1";
    }

    @Override
    protected void run() throws IOException {
        if (own != null && given != null) {
            throw new InvalidInputException(
                    "--shards, --outage and --scratch are for a cluster of the benchmark's own, and don't go with --cluster");
        }
        report.requireWritable();
        keepToTouchedHeap();
        Schedule schedule = traffic.schedule(book.shape());
        if (traffic.route().isHttp()) {
            Gateways.requireImagesFit(book.shape());
        }
        Workload workload = new Workload(book.shape());
        Results results = given == null
                ? onOwnCluster(workload, schedule, Objects.requireNonNullElse(own, new OwnCluster()))
                : onGivenCluster(workload, schedule, given);
        report.deliver(results, out());
    }

    private Results onOwnCluster(Workload workload, Schedule schedule, OwnCluster own) throws IOException {
        LocalCluster.Options options = own.cluster(UnaryOperator.identity());
        return new Bench(workload, schedule, traffic.route(), this::tell).onLocalCluster(options, own.outage);
    }

    private Results onGivenCluster(Workload workload, Schedule schedule, GivenCluster given) {
        ClusterFolder folder = ClusterFolder.open(given.path);
        ClusterFolder floor = given.floor ? FloorCluster.beside(folder) : null;
        OnePart one = given.part;
        if (traffic.route().isFix()) {
            Gateways.requireFixSessions(
                    folder.config(),
                    one == null ? 1 : TrafficShare.parse(one.site, one.part).parts());
        }
        if (one == null) {
            return new Bench(workload, schedule, traffic.route(), this::tell).on(folder, floor);
        }
        long nowS = Instant.now().getEpochSecond();
        Run run = new Run(
                workload.shape(),
                schedule,
                1_000 * Limits.whole("--start-at", one.startS, nowS, nowS + 3_600),
                traffic.route());
        TrafficShare part = TrafficShare.parse(one.site, one.part);
        new BookLoader(folder, part.site(), workload).requireLoaded();
        Running running = Running.onePart(folder, workload, run, part, floor);
        tell("Running for " + schedule.seconds() + " s, starting in "
                + -running.clock().nowNs() / 1_000_000 + " ms");
        return running.finish();
    }

    /**
     * The collector would rather grow the heap than work harder. On a virtual machine the new pages slowed clients to a
     * third of their speed, and their answers went stale in the socket. No option gives this limit as a share of memory.
     */
    private static void keepToTouchedHeap() {
        HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (Boolean.parseBoolean(vm.getVMOption("AlwaysPreTouch").getValue())) {
            long touchedBytes = Long.parseLong(vm.getVMOption("InitialHeapSize").getValue());
            vm.setVMOption("SoftMaxHeapSize", Long.toString(touchedBytes / 4 * 3));
        }
    }

    private void tell(String progress) {
        err().println(progress);
    }
}
