package org.shortfall.harness.history;

import static org.shortfall.harness.history.judge.TickScript.MS;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.harness.bench.BookLoader;
import org.shortfall.harness.drive.RunClock;
import org.shortfall.harness.history.clients.Clients;
import org.shortfall.harness.history.clients.Scene;
import org.shortfall.harness.history.judge.Availability;
import org.shortfall.harness.history.judge.Isolation;
import org.shortfall.harness.history.judge.Judge;
import org.shortfall.harness.history.judge.MinorityJudge;
import org.shortfall.harness.history.judge.Probe;
import org.shortfall.harness.history.judge.ProbeBook;
import org.shortfall.harness.history.judge.Promise;
import org.shortfall.harness.history.judge.TickScript;
import org.shortfall.harness.history.judge.Violations;
import org.shortfall.model.Clock;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.protocol.service.NameSearch;
import org.shortfall.protocol.service.Query;

/** One run of the history checker against a cluster. Faults come from elsewhere, between {@link #start} and {@link #finish}. */
public final class Checker implements AutoCloseable {
    /**
     * How to run.
     *
     * @param patience how long the cluster may take to serve everywhere once a fault has ended
     */
    public record Options(long seed, int seconds, Duration patience, Duration recomputeEvery) {
        public Options {
            Limits.whole("--seconds", seconds, 1, MAX_SECONDS);
            Limits.whole("--patience", patience.toSeconds(), 1, MAX_SECONDS);
            Limits.whole("--recompute-every", recomputeEvery.toSeconds(), 1, MAX_SECONDS);
        }
    }

    /** The record grows by about 20 KB a second. */
    private static final int MAX_SECONDS = 4 * 3_600;

    private static final String NAMES_START = "check-";
    private static final long POLL_NS = 10 * MS;

    private final Options options;
    private final Scene scene;
    private final Clients clients;

    private Checker(ClusterFolder folder, Options options, Consumer<String> progress) {
        this.options = options;
        long offsetNs = RunClock.offsetToSlowestNodeNs(
                folder, folder.config().sites().getFirst().name());
        long startMs = (Clock.SYSTEM.wallNs() + offsetNs) / MS;
        TickScript market = new TickScript(
                NAMES_START + Long.toString(startMs, Character.MAX_RADIX) + "-", options.seed(), startMs * MS);
        ClusterConfig cluster = folder.config();
        ProbeBook book = new ProbeBook(market, cluster, options.seconds() * Clients.NEW_FILLS_PER_S / Probe.FILLS);
        Violations findings = new Violations(progress);
        scene = new Scene(
                folder,
                new RunClock(startMs, offsetNs),
                new Judge(book, findings),
                new MinorityJudge(market, findings),
                new Availability(cluster.shardCount()));
        clients = new Clients(scene, options.seed());
    }

    /** Needs a healthy cluster. Returns once every site is acknowledging fills and giving fresh answers. */
    public static Checker start(ClusterFolder folder, Options options, Consumer<String> progress) {
        requireNoRealBook(folder);
        Checker checker = new Checker(folder, options, progress);
        try {
            checker.clients.start(options.recomputeEvery());
            if (!checker.awaitWhole("the start")) {
                throw new IllegalStateException("the cluster is not serving fresh answers at every site");
            }
            progress.accept("Checking for " + options.seconds() + " s");
            return checker;
        } catch (RuntimeException e) {
            checker.close();
            throw e;
        }
    }

    /** The checker's accounts stay, on feeds that have ended, and so would make a real book's lists stale for good. */
    private static void requireNoRealBook(ClusterFolder folder) {
        String site = folder.config().sites().getFirst().name();
        try (ShortfallClient client = ShortfallClient.open(ClientOptions.of(folder, site, folder.adminToken()))) {
            if (accountsNamed(client, "") > accountsNamed(client, NAMES_START)
                    && accountsNamed(client, BookLoader.MARKER_START) == 0) {
                throw new InvalidInputException(
                        "the cluster holds a book that is not the benchmark's; the checker needs a cluster of its own");
            }
        }
    }

    private static int accountsNamed(ShortfallClient client, String part) {
        return client
                .queryEveryShard(new Query.AccountNames(new NameSearch(part), 0), Consistency.CONFIRMED)
                .join()
                .value()
                .stream()
                .mapToInt(NameSearch.Found::total)
                .sum();
    }

    public Scene scene() {
        return scene;
    }

    /** Waits until every node acknowledges fills and gives fresh answers. If it must give up, that is a finding. */
    public boolean awaitWhole(String after) {
        return awaitServing(scene.sites(), after);
    }

    /** The same for some sites, while a fault keeps another from serving. */
    public boolean awaitServing(List<String> sites, String after) {
        long sinceNs = scene.nowNs();
        Supplier<List<String>> missing = () -> scene.availability().missingSince(sites, sinceNs);
        return await(() -> missing.get().isEmpty(), () -> after + ": " + missing.get());
    }

    public void stopTrading() {
        clients.stopTrading();
    }

    /** Stops the traders, waits for the cluster to heal, and checks all that it holds. */
    public void finish() {
        clients.stopTrading();
        if (awaitWhole("the end") && await(clients.streamsPassNow(), () -> "the end: a subscriber hears nothing")) {
            try {
                clients.checkEverything();
            } catch (CompletionException e) {
                scene.findings().add(Promise.HEALS, "the last checks could not be made: " + e.getCause());
            }
        }
    }

    public CheckReport report(List<Isolation> partitions) {
        partitions.forEach(scene.minority()::judge);
        return CheckReport.of(scene);
    }

    @Override
    public void close() {
        clients.close();
    }

    private boolean await(BooleanSupplier condition, Supplier<String> evidence) {
        long deadlineNs = scene.nowNs() + options.patience().toNanos();
        while (!condition.getAsBoolean()) {
            if (scene.nowNs() > deadlineNs) {
                scene.findings().add(Promise.HEALS, options.patience().toSeconds() + " s after " + evidence.get());
                return false;
            }
            scene.sleep(POLL_NS);
        }
        return true;
    }
}
