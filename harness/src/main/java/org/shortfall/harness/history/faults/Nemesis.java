package org.shortfall.harness.history.faults;

import static org.shortfall.harness.history.judge.TickScript.MS;
import static org.shortfall.harness.history.judge.TickScript.SECOND;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.consensus.Settings;
import org.shortfall.harness.history.clients.Scene;
import org.shortfall.harness.history.judge.Isolation;
import org.shortfall.harness.local.LocalCluster;
import org.shortfall.harness.local.NodeProcess;
import org.shortfall.harness.wan.WanProxy;
import org.shortfall.protocol.service.Query;

/** Strikes a local cluster. Each fault is undone before {@link #strike} returns, but the cluster may not have healed. */
public final class Nemesis {
    @FunctionalInterface
    private interface Step {
        void run() throws IOException;
    }

    /** What must hold while a fault lasts. */
    @FunctionalInterface
    public interface Watch {
        /** Waits until these sites acknowledge fills and give fresh answers. Returns false if they never do. */
        boolean awaitServing(List<String> sites, String after);
    }

    private final LocalCluster cluster;
    private final Watch watch;
    private final WanProxy wan;
    private final Scene scene;
    private final SplittableRandom random;
    private final Disks disks;
    private final List<Isolation> partitions = new ArrayList<>();

    public Nemesis(LocalCluster cluster, Scene scene, Watch watch, SplittableRandom random) {
        this.watch = watch;
        this.cluster = cluster;
        this.scene = scene;
        this.random = random;
        wan = cluster.wan();
        disks = new Disks(cluster.folder(), cluster.scratch().resolve("backups"), random);
    }

    /** The times when a site was cut off from both others. */
    public List<Isolation> partitions() {
        return List.copyOf(partitions);
    }

    /** Needs a healed cluster, so that no two disks of a shard are ever damaged at once. Returns the site struck. */
    public String strike(Fault fault) throws IOException {
        List<String> sites = sitesInOrderOfPeril();
        String site = sites.getFirst();
        NodeProcess victim = anyNodeAt(site);
        VoterConfig node = victim.voter();
        switch (fault) {
            case KILL -> whileDown(victim, this::waitAWhile);
            case PAUSE -> whilePaused(victim, this::waitAWhile);
            case OVERLOAD -> overload(victim);
            case KILL_ALL -> restartAll();
            case PARTITION -> whileDark(site, this::waitAWhile);
            case ONE_WAY -> cutOneWay(site, sites.subList(1, sites.size()));
            case PARTIAL -> cutBetween(site, sites.get(1));
            case FLAPPING -> flap(site);
            case RESTART_IN_THE_DARK -> whileDark(sites.get(1), () -> restartAndWait(victim));
            case SECOND_FAULT_IN_THE_DARK -> whileDark(site, () -> restartInTurn(sites.subList(1, sites.size())));
            case EMPTY_DISK -> whileDown(victim, () -> disks.empty(node));
            case DARK_AFTER_REBUILD -> darkenAfterRebuild(victim, sites);
            case OLD_BACKUP -> restoreOldBackup(victim);
            case OLD_BACKUP_IN_THE_DARK -> restoreOldBackupInTheDark(victim, sites.get(1), sites.get(2));
            case TORN_TAIL -> whileDown(victim, () -> disks.tearTail(node));
            case JOURNAL_BIT -> whileDown(victim, () -> disks.flipJournalBit(node));
            case SNAPSHOT_BIT -> whileDown(victim, () -> disks.flipSnapshotBit(node));
            case INDEX_BIT -> whileDown(victim, () -> disks.flipIndexBit(node));
            case INDEX_LOST -> whileDown(victim, () -> disks.loseIndexFiles(node));
            case ROLLING_RESTART -> sites.forEach(this::restartGracefully);
            case FOUR_VOTERS -> killFour(victim);
            case LOSS_IN_THE_DARK -> whileDark(site, () -> loseAVoter(sites.subList(1, sites.size())));
            case SITE_DISKS -> spoilDisks(votersBeside(victim));
            case SITE_DISKS_IN_THE_DARK ->
                whileDark(sites.get(1), () -> {
                    scene.sleep(Settings.PAIR_AFTER_NS + SECOND);
                    spoilDisks(votersBeside(victim));
                    var _ = watch.awaitServing(
                            List.of(site, sites.get(2)), "site " + site + " lost its disks while a site is dark");
                });
        }
        return site;
    }

    /** The leader's site comes first at least half the time. */
    private List<String> sitesInOrderOfPeril() {
        List<String> sites = new ArrayList<>(scene.sites());
        Collections.shuffle(sites, random);
        if (random.nextBoolean()) {
            Collections.swap(sites, 0, sites.indexOf(cluster.leaderSite()));
        }
        return sites;
    }

    private void whileDown(NodeProcess victim, Step step) throws IOException {
        victim.kill();
        step.run();
        victim.start();
    }

    private void whilePaused(NodeProcess victim, Step step) throws IOException {
        signal("STOP", victim);
        step.run();
        signal("CONT", victim);
    }

    private void overload(NodeProcess victim) throws IOException {
        for (int slice = random.nextInt(30, 60); slice > 0; slice--) {
            whilePaused(victim, () -> scene.sleep(random.nextLong(20 * MS, 50 * MS)));
            scene.sleep(5 * MS);
        }
    }

    private void whileDark(String site, Step step) throws IOException {
        wan.darken(site);
        long fromWallNs = scene.market().wallNs(scene.nowNs());
        step.run();
        partitions.add(new Isolation(site, fromWallNs, scene.market().wallNs(scene.nowNs())));
        wan.restore(site);
    }

    private void restartAll() {
        cluster.processes().parallelStream().forEach(NodeProcess::kill);
        cluster.processes().forEach(NodeProcess::start);
    }

    private void cutOneWay(String site, List<String> others) {
        boolean deaf = random.nextBoolean();
        others.forEach(other -> wan.cutOneWay(deaf ? other : site, deaf ? site : other));
        waitAWhile();
        wan.healAll();
    }

    private void cutBetween(String site, String other) {
        switch (random.nextInt(4)) {
            case 0 -> wan.cutOneWay(site, other);
            case 1 -> wan.cutOneWay(other, site);
            default -> wan.cut(site, other);
        }
        waitAWhile();
        var _ = watch.awaitServing(scene.sites(), "the link between " + site + " and " + other + " was cut");
        wan.healAll();
    }

    private void flap(String site) throws IOException {
        for (int flaps = random.nextInt(4, 10); flaps > 0; flaps--) {
            whileDark(site, () -> scene.sleep(random.nextLong(20 * MS, 300 * MS)));
            scene.sleep(random.nextLong(20 * MS, 300 * MS));
        }
    }

    private void restoreOldBackup(NodeProcess victim) throws IOException {
        whilePaused(victim, () -> disks.backUp(victim.voter()));
        waitAWhile();
        whileDown(victim, () -> disks.restore(victim.voter()));
    }

    private void restoreOldBackupInTheDark(NodeProcess victim, String current, String absent) throws IOException {
        wan.darken(absent);
        List<NodeProcess> voters = votersBeside(victim);
        backUp(voters);
        scene.sleep(2 * SECOND);
        voters.forEach(NodeProcess::kill);
        for (NodeProcess voter : voters) {
            disks.restore(voter.voter());
        }
        whileDark(current, () -> {
            wan.heal(absent, victim.voter().site());
            voters.stream().filter(voter -> !voter.equals(victim)).forEach(NodeProcess::start);
            restartAndWait(victim);
        });
        wan.healAll();
    }

    private void backUp(List<NodeProcess> voters) throws IOException {
        for (NodeProcess voter : voters) {
            whilePaused(voter, () -> disks.backUp(voter.voter()));
        }
    }

    private void spoilDisks(List<NodeProcess> voters) throws IOException {
        backUp(voters);
        waitAWhile();
        voters.forEach(NodeProcess::kill);
        for (NodeProcess voter : voters) {
            switch (random.nextInt(5)) {
                case 0 -> disks.empty(voter.voter());
                case 1 -> disks.tearTail(voter.voter());
                case 2 -> disks.flipJournalBit(voter.voter());
                default -> disks.restore(voter.voter());
            }
        }
        voters.forEach(NodeProcess::start);
    }

    private void killFour(NodeProcess spared) {
        List<NodeProcess> others = new ArrayList<>(votersOfShard(spared));
        others.remove(spared);
        Collections.shuffle(others, random);
        List<NodeProcess> victims = others.subList(0, 4);
        victims.parallelStream().forEach(NodeProcess::kill);
        awaitServingWithout(victims, scene.sites());
        victims.forEach(NodeProcess::start);
    }

    private void loseAVoter(List<String> survivors) throws IOException {
        NodeProcess node = anyNodeAt(survivors.getFirst());
        NodeProcess victim = random.nextInt(3) > 0 ? node : votersBeside(node).getLast();
        whileDown(victim, () -> {
            disks.empty(victim.voter());
            awaitServingWithout(List.of(victim), survivors);
        });
        var _ = watch.awaitServing(survivors, victim.voter().name() + " was replaced while a site is dark");
    }

    private void awaitServingWithout(List<NodeProcess> down, List<String> sites) {
        waitAWhile();
        List<String> withNodes = sites.stream()
                .filter(site -> Collections.disjoint(nodesAt(site), down))
                .toList();
        var _ = watch.awaitServing(
                withNodes, down.stream().map(voter -> voter.voter().name()).toList() + " were killed");
    }

    private List<NodeProcess> votersOfShard(NodeProcess node) {
        return cluster.processes().stream()
                .filter(voter -> voter.voter().shard() == node.voter().shard())
                .toList();
    }

    /** The node, and then its witnesses. */
    private List<NodeProcess> votersBeside(NodeProcess node) {
        return votersOfShard(node).stream()
                .filter(voter -> voter.voter().site().equals(node.voter().site()))
                .toList();
    }

    private void darkenAfterRebuild(NodeProcess victim, List<String> sites) throws IOException {
        whileDown(victim, () -> disks.empty(victim.voter()));
        cluster.awaitServing();
        scene.sleep(random.nextLong(600 * MS));
        List<String> survivors = List.of(sites.getFirst(), sites.getLast());
        whileDark(sites.get(1), () -> {
            var _ = watch.awaitServing(survivors, victim.voter().name() + " rebuilt and another site went dark");
        });
    }

    private void restartInTurn(List<String> survivors) throws IOException {
        scene.sleep(Settings.PAIR_AFTER_NS + SECOND);
        for (int restarts = random.nextInt(1, 4); restarts > 0; restarts--) {
            NodeProcess victim = anyNodeAt(survivors.get(random.nextInt(survivors.size())));
            VoterConfig node = victim.voter();
            switch (random.nextInt(5)) {
                case 0 -> whileDown(victim, () -> {});
                case 1 -> whileDown(victim, () -> disks.empty(node));
                case 2 -> whileDown(victim, () -> disks.tearTail(node));
                case 3 -> whileDown(victim, () -> disks.flipJournalBit(node));
                default -> restoreOldBackup(victim);
            }
            if (!watch.awaitServing(survivors, node.name() + " restarted while a site is dark")) {
                return;
            }
        }
    }

    /** Waits until it answers, and then long enough for an election. */
    private void restartAndWait(NodeProcess victim) {
        victim.kill();
        victim.start();
        try (ShortfallClient client = cluster.openClient(victim.voter().site())) {
            while (!client.queryNode(victim.node().name(), new Query.Status())
                    .handle((_, failure) -> failure == null)
                    .join()) {
                cluster.requireNoCrash();
                scene.sleep(100 * MS);
            }
        }
        scene.sleep(2 * SECOND);
    }

    private void restartGracefully(String site) {
        List<NodeProcess> nodes = nodesAt(site).stream()
                .flatMap(node -> votersBeside(node).stream())
                .toList();
        for (NodeProcess node : nodes) {
            ProcessHandle.of(pidOf(node)).ifPresent(process -> {
                process.destroy();
                process.onExit().orTimeout(1, TimeUnit.MINUTES).join();
            });
            node.kill();
            node.start();
        }
        cluster.awaitServing();
    }

    private void waitAWhile() {
        scene.sleep(random.nextLong(300 * MS, 3 * SECOND));
    }

    private NodeProcess anyNodeAt(String site) {
        List<NodeProcess> nodes = nodesAt(site);
        return nodes.get(random.nextInt(nodes.size()));
    }

    private List<NodeProcess> nodesAt(String site) {
        return cluster.nodes().stream()
                .filter(process -> process.voter().site().equals(site))
                .toList();
    }

    private long pidOf(NodeProcess node) {
        cluster.requireNoCrash();
        return node.pid().orElseThrow();
    }

    /** The shell's own {@code kill} is there even where no program of that name is. */
    private void signal(String name, NodeProcess node) throws IOException {
        Process kill = new ProcessBuilder("sh", "-c", "kill -s " + name + " " + pidOf(node)).start();
        if (kill.onExit().join().exitValue() != 0) {
            throw new IOException(
                    "can't send " + name + " to node " + node.voter().name());
        }
    }
}
