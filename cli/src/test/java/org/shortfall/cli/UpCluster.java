package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.shortfall.client.Consistency;
import org.shortfall.client.NodeReport;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.protocol.service.Query;
import org.shortfall.provision.Topologies;
import org.shortfall.testing.Waits;

/** A loopback cluster made by {@code init} and run by {@code up}. Closing it kills every process that it started. */
final class UpCluster implements AutoCloseable {
    static final List<String> SITES = List.of("a", "b", "c");

    /** The voters' JVMs share the cores, so 18 of them take three times as long to start as six. */
    private static final Duration START_OF_A_VOTER = Duration.ofSeconds(10);

    final Path path;

    private final Map<String, Instant> firstLoaded = new ConcurrentHashMap<>();
    private final Path scratch;
    private final int shards;
    private final List<ProcessHandle> processes = new ArrayList<>();
    private final Map<String, Long> pids = new HashMap<>();
    private Process up;
    private int ups;

    UpCluster(Path scratch, int shards) {
        this(scratch, scratch.resolve("a cluster"), shards);
        Shell.output("init", path, "--local", "--shards", shards, "--base-port", Topologies.freeBasePort());
    }

    /** Of a folder that exists. */
    UpCluster(Path scratch, Path path, int shards) {
        this.scratch = scratch;
        this.path = path;
        this.shards = shards;
    }

    void up(String... options) throws Exception {
        startUp(options);
        awaitUp();
    }

    /** Starts the nodes that are not running. Each {@code up} has its own log, since an earlier one may still be writing. */
    void startUp(String... options) throws IOException {
        up = start("up-" + ++ups + ".log", followedBy(new Object[] {"up"}, (Object[]) options));
    }

    /** {@code up} says "ready" once every node serves, but a test may go on to kill one, so their votes must count too. */
    void awaitUp() throws Exception {
        ClusterConfig config = ClusterFolder.open(path).config();
        int voters = config.nodes().size() + config.witnesses().size();
        Waits.await(
                "the cluster",
                START_OF_A_VOTER.multipliedBy(Math.max(6, voters)),
                this::upLog,
                log -> !up.isAlive() || log.contains("is ready"));
        up.children().forEach(processes::add);
        notePids();
        assertThat(upLog()).contains("is ready");
        Waits.await(
                "every node's vote to count",
                this::reports,
                reports -> reports.stream()
                        .allMatch(report -> report.isUp() && report.status().verified()));
    }

    List<NodeReport> reports() {
        try (ShortfallClient client = ClientOption.connect(ClusterFolder.open(path))) {
            return client.status().join();
        }
    }

    /**
     * Runs {@code reshard} until it finds every node serving, and returns whatever else it says. A node does not serve during an
     * election or after a stall of 250 ms, which a starved machine brings at any time, so no earlier look at the nodes would do.
     */
    Shell.Result tryReshard(int to) throws Exception {
        return Waits.await(
                "every node to serve",
                () -> run("reshard", "--shards", to),
                result -> !result.err().contains("every node must be serving"));
    }

    String reshard(int to) throws Exception {
        Shell.Result result = tryReshard(to);
        assertThat(result.exitCode()).as(result.err()).isZero();
        return result.out();
    }

    /** Waits until these nodes' files show all that is saved by now. An acknowledgement needs only two disks of the three. */
    void awaitFiles(String... nodes) throws Exception {
        ClusterFolder folder = ClusterFolder.open(path);
        try (ShortfallClient client = ClientOption.connect(folder)) {
            for (String node : nodes) {
                long position = client.query(
                                folder.config().node(node).shard(), new Query.Export(), Consistency.CONFIRMED)
                        .join()
                        .value()
                        .tag()
                        .position();
                Waits.await(
                        "position " + position + " in the files of " + node,
                        () -> Shell.run("recompute", data(node), "--position", position),
                        result -> result.exitCode() == 0);
            }
        }
    }

    /** The copy has all that is saved by now. */
    void backup(String node, Path target) throws Exception {
        awaitFiles(node);
        output("backup", node, target);
    }

    /** Stops {@code up}, which must take its nodes with it. */
    void down() throws InterruptedException {
        up.destroy();
        up.waitFor();
        assertThat(processes).noneMatch(ProcessHandle::isAlive);
    }

    boolean isUp() {
        return up.isAlive();
    }

    void kill(String node) throws IOException {
        ProcessHandle process = processOf(node);
        process.destroyForcibly();
        process.onExit().join();
    }

    /** Sends a signal such as STOP to each of a shard's nodes. */
    void signalShard(int shard, String signal) throws Exception {
        for (String site : SITES) {
            String command = "kill -" + signal + " " + processOf(site + shard).pid();
            assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor())
                    .isZero();
        }
    }

    private ProcessHandle processOf(String node) throws IOException {
        notePids();
        assertThat(pids).containsKey(node);
        return ProcessHandle.of(pids.get(node)).orElseThrow();
    }

    /** Each {@code up} names only the nodes that it started. */
    private void notePids() throws IOException {
        Pattern.compile("(\\S+) +pid ([0-9]+)")
                .matcher(upLog())
                .results()
                .forEach(found -> pids.put(found.group(1), Long.valueOf(found.group(2))));
    }

    Process start(String log, Object... arguments) throws IOException {
        Process process = Shell.start(scratch.resolve(log), onCluster(arguments));
        processes.add(process.toHandle());
        return process;
    }

    Shell.Result run(Object... arguments) {
        return Shell.run(onCluster(arguments));
    }

    String output(Object... arguments) {
        return Shell.output(onCluster(arguments));
    }

    JsonNode json(Object... arguments) throws IOException {
        return new ObjectMapper().readTree(output(followedBy(arguments, "--json")));
    }

    /** A file of positions completes its accounts. Rows that need a time and have no such column are from when they were first loaded. */
    String load(String kind, String csv) throws IOException {
        Path file = Files.writeString(scratch.resolve(kind + ".csv"), dated(kind, csv));
        return kind.equals("positions") ? output("load", kind, file, "--complete") : output("load", kind, file);
    }

    String dated(String kind, String csv) {
        String header = csv.lines().findFirst().orElseThrow();
        String column = kind.equals("splits") ? "effective" : "time";
        if (!Set.of("fills", "cash", "exercises", "assignments", "splits").contains(kind)
                || header.matches(".*(time|date|effective|currency).*")) {
            return csv;
        }
        Instant now = Instant.now();
        return csv.lines()
                .skip(1)
                .map(row -> row + "," + firstLoaded.computeIfAbsent(row, _ -> now))
                .collect(Collectors.joining("\n", header + "," + column + "\n", "\n"));
    }

    /** Loads a file that changes what is stored. */
    String loadAsOfNow(String kind, String csv) throws IOException {
        return output("load", kind, Files.writeString(scratch.resolve(kind + ".csv"), csv), "--stated-at", "now");
    }

    /** The node that leads shard 1. There may be none for a moment, even with no fault, on a starved machine. */
    String leader() throws Exception {
        return Waits.await("a leader", this::leaders, leaders -> leaders.size() == 1)
                .getFirst();
    }

    private List<String> leaders() throws IOException {
        return json("status")
                .get("nodes")
                .valueStream()
                .filter(node -> node.at("/shards/0/shard").asInt() == 1
                        && node.at("/shards/0/role").asText().equals("leader"))
                .map(node -> node.get("name").asText())
                .toList();
    }

    /** Each account's name and money, as a site exports them. */
    List<String> exported(String site) {
        return money(output("export", "--site", site));
    }

    /** The same from the files of a site's nodes. */
    List<String> recomputed(String site) {
        List<String> rows = new ArrayList<>();
        for (int shard = 1; shard <= shards; shard++) {
            rows.addAll(money(Shell.output("recompute", data(site + shard))));
        }
        return rows;
    }

    Path data(String node) {
        return path.resolve("data").resolve(node);
    }

    /** The rows below the header, as far as the shortfall. */
    static List<String> money(String csv) {
        assertThat(csv).startsWith("account,equity,requirement,excess,shortfall");
        return csv.lines()
                .skip(1)
                .map(line -> String.join(",", List.of(line.split(",", -1)).subList(0, 5)))
                .toList();
    }

    @Override
    public void close() {
        processes.forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }

    private String upLog() throws IOException {
        return Files.readString(scratch.resolve("up-" + ups + ".log"));
    }

    private Object[] onCluster(Object[] arguments) {
        return followedBy(arguments, "--cluster", path);
    }

    private static Object[] followedBy(Object[] arguments, Object... more) {
        return Stream.concat(Stream.of(arguments), Stream.of(more)).toArray();
    }
}
