package org.shortfall.harness.history;

import static org.shortfall.harness.history.judge.TickScript.MS;
import static org.shortfall.harness.history.judge.TickScript.SECOND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.harness.bench.BookLoader;
import org.shortfall.harness.bench.Running;
import org.shortfall.harness.gateways.Gateways;
import org.shortfall.harness.history.clients.Scene;
import org.shortfall.harness.history.faults.Fault;
import org.shortfall.harness.history.faults.Nemesis;
import org.shortfall.harness.history.judge.Promise;
import org.shortfall.harness.history.judge.Violations;
import org.shortfall.harness.local.LocalCluster;
import org.shortfall.harness.local.NodeProcess;
import org.shortfall.harness.report.BenchReport;
import org.shortfall.harness.results.FillRoute;
import org.shortfall.harness.results.Results;
import org.shortfall.harness.verify.Verifier;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.Day;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.Workload;

/**
 * The checker on a cluster of its own, under the benchmark's load and random faults.
 *
 * @param faults they are drawn in rounds, each of which has every kind once
 * @param leastFaults this many are struck even if the time is up
 */
public record LocalCheck(
        Checker.Options options, BookShape load, List<Fault> faults, int leastFaults, Consumer<String> progress) {
    private static final long SNAPSHOT_EVERY_BYTES = 256 << 10;

    /** The command for nodes that take a snapshot every few seconds, even under a light load. */
    public static List<String> snapshottingOften(List<String> shortfallCommand) {
        String javaOptions = "SHORTFALL_JAVA_OPTS=-Dshortfall.snapshotEveryBytes=" + SNAPSHOT_EVERY_BYTES + " "
                + System.getenv().getOrDefault("SHORTFALL_JAVA_OPTS", "");
        return Stream.concat(Stream.of("env", javaOptions), shortfallCommand.stream())
                .toList();
    }

    /** Copies the nodes' logs to {@code logs}, if it is given. */
    public CheckReport run(LocalCluster.Options clusterOptions, @Nullable Path logs) throws IOException {
        progress.accept("Starting " + clusterOptions.describeProcesses());
        try (LocalCluster cluster = LocalCluster.start(
                clusterOptions, route().isFix() ? Gateways.sessionsListingTheirAccounts() : List.of())) {
            try {
                return run(cluster);
            } finally {
                if (logs != null) {
                    copyLogs(cluster, Files.createDirectories(logs));
                }
            }
        }
    }

    /** Four seeds in a row send the benchmark's fills by each route. */
    private FillRoute route() {
        List<FillRoute> routes = List.of(FillRoute.NUMBERED, FillRoute.TEXT, FillRoute.HTTP, FillRoute.FIX);
        return routes.get(Math.floorMod(options.seed(), routes.size()));
    }

    private CheckReport run(LocalCluster cluster) throws IOException {
        progress.accept("Beside the checker's own: " + route().description());
        ClusterFolder folder = cluster.folder();
        Workload workload = new Workload(load);
        new BookLoader(folder, folder.config().sites().getFirst().name(), workload).load();
        Schedule schedule = new Schedule(options.seed(), Day.PEAK, true, 0, options.seconds(), List.of(load.peak()));
        try (Checker checker = Checker.start(folder, options, progress)) {
            Violations findings = checker.scene().findings();
            Running background = Running.everySite(folder, workload, schedule, route(), null);
            SplittableRandom random = new SplittableRandom(options.seed());
            Nemesis nemesis = new Nemesis(cluster, checker.scene(), checker::awaitServing, random.split());
            try {
                if (strikeUntilTheEnd(cluster, checker, nemesis, random)) {
                    Results results = background.finish();
                    checkBackground(folder, workload, results, findings);
                    checker.stopTrading();
                    if (strike(Fault.KILL_ALL, cluster, checker, nemesis)) {
                        checker.finish();
                    }
                }
                cluster.requireNoCrash();
            } catch (IllegalStateException | CompletionException e) {
                findings.add(Promise.SOUND, e.toString());
            }
            return checker.report(nemesis.partitions());
        }
    }

    /** Returns false as soon as a promise is broken. */
    private boolean strikeUntilTheEnd(LocalCluster cluster, Checker checker, Nemesis nemesis, SplittableRandom random)
            throws IOException {
        Scene scene = checker.scene();
        long endNs = scene.nowNs() + options.seconds() * SECOND;
        List<Fault> round = new ArrayList<>();
        for (int struck = 0; struck < leastFaults || scene.nowNs() < endNs; struck++) {
            scene.sleep(random.nextLong(200 * MS, 1_500 * MS));
            if (round.isEmpty()) {
                round.addAll(faults);
                Collections.shuffle(round, random);
            }
            if (!strike(round.removeLast(), cluster, checker, nemesis)) {
                return false;
            }
        }
        return true;
    }

    private boolean strike(Fault fault, LocalCluster cluster, Checker checker, Nemesis nemesis) throws IOException {
        Scene scene = checker.scene();
        long startNs = scene.nowNs();
        String what = fault.name().toLowerCase(Locale.ROOT) + " at " + nemesis.strike(fault);
        long undoneNs = scene.nowNs();
        scene.findings().count("faults");
        if (cluster.supervise(() -> checker.awaitWhole(what))) {
            progress.accept(String.format(
                    Locale.ROOT,
                    "%s  %-28s lasted %5d ms, all fresh %5d ms later",
                    Instant.ofEpochMilli(scene.market().wallNs(startNs) / MS),
                    what,
                    (undoneNs - startNs) / MS,
                    (scene.nowNs() - undoneNs) / MS));
            cluster.awaitServing();
        }
        return scene.findings().broken().isEmpty();
    }

    private static void checkBackground(ClusterFolder folder, Workload workload, Results results, Violations findings) {
        BenchReport report = BenchReport.of(results.with(Verifier.check(folder, workload, results)));
        findings.require(!report.foundWrongs(), Promise.EXACT, () -> "the background load: " + report.checks());
    }

    private static void copyLogs(LocalCluster cluster, Path to) throws IOException {
        for (NodeProcess process : cluster.processes()) {
            String name = process.voter().name() + ".log";
            Files.copy(cluster.folder().path().resolve(name), to.resolve(name), StandardCopyOption.REPLACE_EXISTING);
        }
    }
}
