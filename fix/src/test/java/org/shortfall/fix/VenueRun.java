package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.fix.ModelTrades.Report;
import org.shortfall.model.Account;
import org.shortfall.model.Method;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionCopy;
import org.shortfall.model.SessionProgress;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.SessionCopyList;
import org.shortfall.provision.Topologies;

/**
 * One seed's session. Any venue may lose reports on the way, repeat them, drop its connection, move, and begin a new
 * numbering after a Logout, while nodes die and shards stall. An unruly one also destroys reports that have not arrived.
 */
final class VenueRun implements AutoCloseable {
    static final FixSession SESSION = FixSession.of("venue", "4.4", "V");
    static final ClusterConfig CLUSTER = Topologies.local(2, Topologies.DEFAULT_BASE_PORT, false);
    static final List<String> ACCOUNTS = Stream.of(1, 2)
            .flatMap(shard -> IntStream.range(0, 99)
                    .mapToObj(number -> "A" + number)
                    .filter(name -> CLUSTER.shardOf(name) == shard)
                    .limit(2))
            .toList();

    /** A silent session flags its accounts within this. */
    private static final Duration PROMISED = Duration.ofSeconds(5);

    enum Conduct {
        WELL_BEHAVED,
        UNRULY,
        /** Unruly also before any report is saved, and while it is away. */
        RECKLESS
    }

    private final Timeline time;
    private final boolean isUnruly;
    private final boolean isReckless;
    private final List<LedgerShard> shards;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final VenueTrades trades;
    private final ModelVenue venue;
    private final List<Report> sent = new ArrayList<>();
    private final List<Report> heldBack = new ArrayList<>();
    private int node;
    private boolean isRenumbered;
    private boolean isLogoutOfOldNumbering;
    private long loggedOnMs;

    /** A Logon began a new numbering, no shard heard more of it, and the next was past the old numbers. So it may be a third. */
    private boolean mayBeFlagged;

    /** Whether there are reports of which the cluster can have no sign yet, as they were made after a Logout. */
    private boolean hasUnsignedReports;

    VenueRun(long seed, Conduct conduct) {
        this(seed, conduct, ModelTrades::new);
    }

    VenueRun(long seed, Conduct conduct, BiFunction<Timeline, List<String>, VenueTrades> model) {
        isUnruly = conduct != Conduct.WELL_BEHAVED;
        isReckless = conduct == Conduct.RECKLESS;
        time = new Timeline(seed);
        shards = List.of(new LedgerShard(1, time), new LedgerShard(2, time));
        shards.forEach(shard -> ModelTrades.INSTRUMENTS.forEach(shard::save));
        ACCOUNTS.forEach(account -> shardOf(account).save(new Account(account, Method.RULES, BigDecimal.ZERO)));
        Stream.of("a1", "b2", "c1")
                .forEach(name -> nodes.add(start(CLUSTER.node(name), new SimulatedNode.Disk(SESSION))));
        trades = model.apply(time, ACCOUNTS);
        venue = new ModelVenue(time, SESSION, !isUnruly || time.chance(0.8));
    }

    /** Returns how many accounts end with no flag. */
    long play() {
        for (int steps = time.random.nextInt(5, 60); steps > 0; steps--) {
            step();
            time.pass(Duration.ofMillis(time.chance(0.15) ? time.random.nextInt(1500) : time.random.nextInt(1, 60)));
        }
        calm();
        for (int tries = 0; !venue.isLoggedOn(); tries++) {
            assertThat(tries).as("attempts to log on").isLessThan(5);
            time.pass(Duration.ofSeconds(tries));
            logOn(false, true);
        }
        time.pass(PROMISED);
        if (!venue.keepsReports()) {
            venue.send(trades.next(), false);
            trades.rest().forEach(report -> venue.send(report, false));
        }
        time.pass(PROMISED);
        check();
        if (!isUnruly && !mayBeFlagged && ACCOUNTS.stream().noneMatch(trades::mayFlag)) {
            // A dead connection that was accepted late has a gap until its heartbeats are missed.
            if (unflagged() < ACCOUNTS.size()) {
                time.pass(Duration.ofMinutes(1));
                check();
            }
            assertThat(venue.rejects).as("rejects").isEmpty();
            ACCOUNTS.forEach(
                    account -> assertThat(shardOf(account).margin(account).reasons())
                            .as("flags of " + account)
                            .isEmpty());
        }
        return unflagged();
    }

    private long unflagged() {
        return ACCOUNTS.stream()
                .filter(account -> !shardOf(account).margin(account).incomplete())
                .count();
    }

    private void step() {
        int choice = time.random.nextInt(100);
        if (!venue.isLoggedOn() && time.chance(0.5)) {
            logOn(false, time.chance(0.9));
        } else if (choice < 60) {
            report();
        } else if (choice < 66) {
            repeat();
        } else if (choice < 70) {
            venue.sendHeartbeat();
        } else if (choice < 77) {
            venue.cut(time.chance(0.6));
        } else if (choice < 82) {
            endDay();
        } else if (choice < 91) {
            harmCluster();
        } else if (choice < 94 && canBeChecked()) {

            calm();
            time.pass(PROMISED);
            check();
        } else if (isReckless) {
            misbehaveAtAnyTime();
        } else if (isUnruly) {
            misbehave();
        }
    }

    /** One that keeps no reports, and has had none saved, is found out only by its next. */
    private boolean canBeChecked() {
        return isReckless
                ? venue.keepsReports() || hasSavedReport()
                : venue.keepsReports() && isKnown(SessionBookmark::answersProbes);
    }

    private boolean hasSavedReport() {
        return !isRenumbered && isKnown(bookmark -> bookmark.fingerprint() != 0);
    }

    private void misbehaveAtAnyTime() {
        boolean isSettled = venue.isLoggedOn() && time.nowMs() - loggedOnMs > 1000;
        switch (time.random.nextInt(3)) {
            case 0 -> {
                if (!hasUnsignedReports) {
                    venue.cut(time.chance(0.6));
                    renumber();
                }
            }
            case 1 -> {
                if (isSettled || hasSavedReport()) {
                    venue.loseStore();
                }
            }
            default -> {
                if (isSettled) {
                    venue.skipAhead(time.random.nextInt(1, 5));
                }
            }
        }
    }

    private void logOn(boolean reset, boolean waits) {
        node = time.chance(0.5) ? node : time.random.nextInt(nodes.size());
        SimulatedNode old = nodes.get(node);
        // Until a node has checked a numbering that may be past the old one, it can't tell one new numbering from two.
        boolean mustBeChecked = !isUnruly && isRenumbered && hasUnsignedReports && !reset;
        mayBeFlagged |= isLogoutOfOldNumbering
                && copies().flatMap(List::stream)
                        .anyMatch(copy -> copy.latest().state() == SessionProgress.State.LOGGED_OUT
                                && venue.hasPassed(copy.latest().bookmark().next()));
        if (mustBeChecked) {
            calm();
        }
        if (old.isDead()) {
            nodes.set(node, start(old.config, time.chance(0.8) ? old.disk : new SimulatedNode.Disk(SESSION)));
        }
        venue.beginLogon(nodes.get(node), reset);
        if ((waits || mustBeChecked) && venue.awaitLogon()) {
            hasUnsignedReports = false;
            isRenumbered = false;
            loggedOnMs = time.nowMs();
            time.pass(Duration.ofSeconds(mustBeChecked ? 2 : 0));
        }
    }

    private void report() {
        Report report = trades.next();
        if (trades.reportsStandAlone() && time.chance(0.08)) {
            heldBack.add(report);
            return;
        }
        send(report);
        if (time.chance(0.3)) {
            sendHeldBack();
        }
    }

    private void sendHeldBack() {
        heldBack.forEach(this::send);
        heldBack.clear();
    }

    private void send(Report report) {
        hasUnsignedReports |= venue.isLoggedOut();
        sent.add(report);
        venue.send(report, true);
    }

    /** As a new message. One whose meaning depends on its place says that it may have been sent before. */
    private void repeat() {
        if (!sent.isEmpty()) {
            Report old = sent.get(time.random.nextInt(sent.size()));
            boolean saysSo = !old.body().contains("97=Y") && (!trades.reportsStandAlone() || time.chance(0.5));
            // The very same message under the very same number would prove a new numbering to be the old one.
            send(new Report(
                    old.type(), "%d=again|%s%s".formatted(5000 + sent.size(), saysSo ? "97=Y|" : "", old.body())));
        }
    }

    private void endDay() {
        if (!venue.isLoggedOn()) {
            return;
        }
        venue.logOut();
        if (venue.isLoggedOut()) {
            hasUnsignedReports = false;
            isLogoutOfOldNumbering = time.chance(0.6);
            if (isLogoutOfOldNumbering) {
                renumber();
            }
        }
    }

    /** With no tag 141, reports may be numbered before the Logon, which can then be past the old numbers. */
    private void renumber() {
        if (time.chance(0.4)) {
            logOn(true, true);
        } else {
            venue.renumber();
            isRenumbered = true;
            IntStream.range(0, time.chance(0.3) ? time.random.nextInt(25) : 0).forEach(_ -> {
                time.pass(Duration.ofMillis(1));
                report();
            });
        }
    }

    private void harmCluster() {
        switch (time.random.nextInt(4)) {
            case 0 -> nodes.get(node).kill();
            case 1 -> nodes.get(node).killAfterInputs(time.random.nextInt(4));
            case 2 -> nodes.get(node).loseNextOutcome();
            default -> {
                shards.forEach(LedgerShard::comeBack);
                int stalled = time.random.nextInt(2);
                time.trace("shard", stalled + 1, "stalls");
                shards.get(stalled).goDown();
                time.after(time.random.nextInt(8000), shards.get(stalled)::comeBack);
            }
        }
    }

    /** It leaves a sign. As the manual says, none is left after a Logout, or while no report is saved to check the numbering by. */
    private void misbehave() {
        if (hasUnsignedReports || !isKnown(bookmark -> bookmark.fingerprint() != 0)) {
            return;
        }
        switch (time.random.nextInt(venue.isLoggedOn() && time.nowMs() - loggedOnMs > 1000 ? 3 : 1)) {
            case 0 -> {
                venue.cut(time.chance(0.6));
                renumber();
            }
            case 1 -> venue.loseStore();
            default -> venue.skipAhead(time.random.nextInt(1, 5));
        }
    }

    /** Whether both shards have this of every connection that they know, and know one. */
    private boolean isKnown(Predicate<SessionBookmark> fact) {
        return copies().allMatch(copies -> !copies.isEmpty()
                && copies.stream().allMatch(copy -> fact.test(copy.latest().bookmark())));
    }

    private Stream<List<SessionCopy>> copies() {
        return shards.stream()
                .map(shard ->
                        ((SessionCopyList) shard.answer(new Query.SessionCopies(Reporter.nameOf(SESSION)))).copies());
    }

    private void calm() {
        shards.forEach(LedgerShard::comeBack);
        nodes.forEach(each -> each.killAfterInputs(Integer.MAX_VALUE));
        sendHeldBack();
        trades.rest().forEach(this::send);
    }

    private void check() {
        time.trace("check");
        for (String account : hasUnsignedReports ? List.<String>of() : ACCOUNTS) {
            LedgerShard shard = shardOf(account);
            if (!shard.margin(account).incomplete()) {
                assertThat(shard.figures(account))
                        .as("unflagged figures of " + account)
                        .isEqualTo(trades.figures(account));
            }
        }
    }

    private SimulatedNode start(NodeConfig config, SimulatedNode.Disk disk) {
        return new SimulatedNode(config, disk, SESSION, CLUSTER, shards, time);
    }

    private LedgerShard shardOf(String account) {
        return shards.get(CLUSTER.shardOf(account) - 1);
    }

    @Override
    public void close() {
        shards.forEach(LedgerShard::close);
    }
}
