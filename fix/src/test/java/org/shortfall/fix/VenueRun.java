package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.ModelTrades.Report;
import org.shortfall.model.Reason;
import org.shortfall.model.SessionDeclarations.Declaration;
import org.shortfall.model.SessionHours;
import org.shortfall.provision.Topologies;

/**
 * One seed's session. Any venue may lose reports on the way, repeat them, drop its connection, move, and begin a new
 * sequence after a Logout, while nodes die and shards stall. An unruly one also destroys reports that have not arrived.
 * Every report goes to each of the venue's copies, which fail independently.
 */
final class VenueRun implements AutoCloseable {
    static final FixSession SESSION = FixSession.of("venue", "4.4", "V");
    static final FixSession SECOND_COPY =
            FixSession.of("venue", "4.4", "W").withDelivery("second", true, SessionHours.NONE, null, null);
    static final ClusterConfig CLUSTER = Topologies.local(2, Topologies.DEFAULT_BASE_PORT, false);
    static final List<String> ACCOUNTS = Stream.of(1, 2)
            .flatMap(shard -> IntStream.range(0, 99)
                    .mapToObj(number -> "A" + number)
                    .filter(name -> CLUSTER.shardOf(name) == shard)
                    .limit(2))
            .toList();

    /** A silent session flags its accounts within this. */
    static final Duration PROMISED = Duration.ofSeconds(5);

    enum Conduct {
        WELL_BEHAVED,
        UNRULY,
        /** Unruly also before any report is saved, and while it is away. */
        RECKLESS,
        /** Also loses its store at any time, and discards by a reset what it has queued after a Logout. */
        DISCARDING
    }

    final Timeline time;
    final SimulatedCluster cluster;
    private final boolean isUnruly;

    /** Whether the session is always due, so that even the reports that are made after a Logout must be flagged. */
    final boolean isAlwaysDue;

    private boolean hasEverLoggedOn;

    /** A report was made while every copy was logged out, and none has logged on since. */
    private boolean hasQueuedEverywhere;

    private final VenueTrades trades;
    private final List<ModelCopy> copies = new ArrayList<>();
    private final List<Report> sent = new ArrayList<>();
    private final List<Report> heldBack = new ArrayList<>();

    VenueRun(long seed, Conduct conduct) {
        this(seed, conduct, ModelTrades::new);
    }

    VenueRun(long seed, Conduct conduct, BiFunction<Timeline, List<String>, VenueTrades> model) {
        this(seed, conduct, model, 1);
    }

    VenueRun(long seed, Conduct conduct, BiFunction<Timeline, List<String>, VenueTrades> model, int copyCount) {
        isUnruly = conduct != Conduct.WELL_BEHAVED;
        isAlwaysDue = seed % 2 == 0;
        time = new Timeline(seed);
        cluster = new SimulatedCluster(time);
        trades = model.apply(time, ACCOUNTS);
        boolean resends = !isUnruly || time.chance(0.8);
        String hours = isAlwaysDue ? SessionHours.ALWAYS : SessionHours.NONE;
        List<FixSession> sessions = Stream.of(SESSION, SECOND_COPY)
                .limit(copyCount)
                .map(session -> session.withDelivery(session.copy(), resends, hours, null, null)
                        .withReports("both", null)
                        .withSpreadTag(trades.spreadTag())
                        .withCounterparty(null, Declaration.FIRST_LOGON, null))
                .toList();
        sessions.forEach(cluster::declare);
        sessions.forEach(session -> copies.add(new ModelCopy(this, conduct, session)));
    }

    /** Returns how many accounts end with no flag, other than for corrections that are really unordered. */
    long play() {
        for (int steps = time.random.nextInt(5, 60) * copies.size(); steps > 0; steps--) {
            copies.get(copies.size() == 1 ? 0 : time.random.nextInt(copies.size()))
                    .step();
            time.pass(Duration.ofMillis(time.chance(0.15) ? time.random.nextInt(1500) : time.random.nextInt(1, 60)));
        }
        calm();
        copies.forEach(ModelCopy::logOnForGood);
        time.pass(PROMISED);
        check();
        if (copies.stream().noneMatch(copy -> copy.mayHaveDestroyedReports)) {
            reconcileWhatIsUnprovable();
        }
        if (!isUnruly && copies.stream().noneMatch(copy -> copy.mayBeFlagged)) {
            // A dead connection that was accepted late has a gap until its heartbeats are missed.
            if (ACCOUNTS.stream().anyMatch(account -> !falseFlags(account).isEmpty())) {
                time.pass(Duration.ofMinutes(1));
                check();
            }
            if (ACCOUNTS.stream().noneMatch(trades::mayFlag)) {
                copies.forEach(
                        copy -> assertThat(copy.venue.rejects).as("rejects").isEmpty());
            }
            ACCOUNTS.forEach(account ->
                    assertThat(falseFlags(account)).as("flags of " + account).isEmpty());
        }
        return unflagged();
    }

    /** Two kinds of good conduct look just like a loss. An operator dismisses those gaps, and the figures must then be right. */
    private void reconcileWhatIsUnprovable() {
        boolean hasSkipped = copies.stream().anyMatch(copy -> copy.venue.hasSkippedUnchecked);
        boolean hasReset = copies.stream().anyMatch(copy -> copy.hasResetWithinHours);
        for (Reason flag : cluster.otherFlags(trades)) {
            if ((hasSkipped && flag.detail().endsWith("has resent no report from before"))
                    || ((hasReset || (hasSkipped && copies.size() > 1))
                            && flag.detail().contains("was away"))) {
                cluster.dismiss(flag.input().substring("gap ".length()));
            }
        }
        check();
    }

    void onLoggedOn() {
        hasEverLoggedOn = true;
        hasQueuedEverywhere = false;
    }

    /** False while a report waits that was made before the source's first Logon, unless that is overdue. */
    boolean isEveryReportDue() {
        return !hasQueuedEverywhere || hasEverLoggedOn || isOverdueBy(PROMISED);
    }

    /** For a session that has never logged on. */
    boolean isOverdueBy(Duration wait) {
        return isAlwaysDue && time.nowMs() >= wait.toMillis();
    }

    private long unflagged() {
        return ACCOUNTS.stream()
                .filter(account -> !cluster.shardOf(account).margin(account).incomplete()
                        || cluster.otherFlags(account, trades).isEmpty())
                .count();
    }

    /** Reports that flag their own account excuse neither a gap nor another account's flag. */
    private List<Reason> falseFlags(String account) {
        return cluster.otherFlags(account, trades).stream()
                .filter(reason -> !trades.mayFlag(account) || reason.input().startsWith("gap "))
                .toList();
    }

    void report() {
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
        sent.add(report);
        hasQueuedEverywhere |= copies.stream().allMatch(copy -> copy.venue.isLoggedOut());
        copies.forEach(copy -> copy.send(report));
    }

    /** As a new message. One whose meaning depends on its place says that it may have been sent before. */
    void repeat() {
        if (!sent.isEmpty()) {
            Report old = sent.get(time.random.nextInt(sent.size()));
            boolean saysSo = !old.body().contains("97=Y") && (!trades.reportsStandAlone() || time.chance(0.5));
            // The very same message under the very same number would prove a new sequence to be the old one.
            send(new Report(
                    old.type(), "%d=again|%s%s".formatted(5000 + sent.size(), saysSo ? "97=Y|" : "", old.body())));
        }
    }

    void calm() {
        cluster.shards.forEach(LedgerShard::comeBack);
        copies.forEach(ModelCopy::calm);
        sendHeldBack();
        trades.rest().forEach(this::send);
    }

    boolean canBeChecked() {
        return copies.stream().allMatch(ModelCopy::canBeChecked);
    }

    void check() {
        time.trace("check");
        if (hasQueuedEverywhere && !isAlwaysDue) {
            return;
        }
        cluster.assertExactUnlessFlagged(trades);
        // The flag of unordered corrections must not hide a lost report. One copy's order of sending ranks them
        // rightly.
        if (copies.size() == 1 && trades.repeatsTradeTimes()) {
            ACCOUNTS.stream()
                    .filter(account -> cluster.otherFlags(account, trades).isEmpty())
                    .forEach(account -> assertThat(cluster.shardOf(account).figures(account))
                            .as("figures of " + account)
                            .isEqualTo(trades.figures(account)));
        }
    }

    @Override
    public void close() {
        cluster.close();
    }
}
