package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.ModelTrades.Report;
import org.shortfall.fix.VenueRun.Conduct;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionCopy;
import org.shortfall.model.SessionProgress;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.SessionCopyList;

/** One copy of a {@link VenueRun}'s drop copy: its session, the nodes that accept it, and the faults that befall them. */
final class ModelCopy {
    final ModelVenue venue;
    private final VenueRun run;
    private final Timeline time;
    private final FixSession session;
    private final List<LedgerShard> shards;
    private final boolean isUnruly;
    private final boolean isReckless;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private int node;
    private boolean isRenumbered;
    private boolean isLogoutOfOldSequence;
    private long loggedOnMs;

    /** A Logon began a new sequence, no shard heard more of it, and the next was past the old numbers. So it may be a third. */
    boolean mayBeFlagged;

    /** It has begun a sequence after an absence within its hours, and may have discarded reports for all that the cluster knows. */
    boolean hasResetWithinHours;

    boolean mayHaveDestroyedReports;

    /** Whether it has made reports since its Logout. */
    private boolean hasQueuedReports;

    private final boolean discards;

    ModelCopy(VenueRun run, Conduct conduct, FixSession session) {
        this.run = run;
        this.session = session;
        mayHaveDestroyedReports = !session.isKnownToResend();
        time = run.time;
        shards = run.cluster.shards;
        isUnruly = conduct != Conduct.WELL_BEHAVED;
        discards = conduct == Conduct.DISCARDING;
        isReckless = conduct == Conduct.RECKLESS || discards;
        Stream.of("a1", "b2", "c1").forEach(name -> nodes.add(start(name, new SimulatedNode.Disk(session))));
        venue = new ModelVenue(time, session, session.isKnownToResend());
    }

    void send(Report report) {
        hasQueuedReports |= venue.isLoggedOut();
        venue.send(report, true);
    }

    void logOnForGood() {
        for (int tries = 0; !venue.isLoggedOn(); tries++) {
            assertThat(tries).as("attempts to log on").isLessThan(5);
            time.pass(Duration.ofSeconds(tries));
            logOn(false, true);
        }
    }

    void calm() {
        nodes.forEach(each -> each.killAfterInputs(Integer.MAX_VALUE));
    }

    void step() {
        int choice = time.random.nextInt(100);
        if (!venue.isLoggedOn() && time.chance(0.5)) {
            logOn(false, time.chance(0.9));
        } else if (choice < 60) {
            run.report();
        } else if (choice < 66) {
            run.repeat();
        } else if (choice < 70) {
            venue.sendHeartbeat();
        } else if (choice < 77) {
            venue.cut(time.chance(0.6));
        } else if (choice < 82) {
            endDay();
        } else if (choice < 91) {
            harmCluster();
        } else if (choice < 94 && run.canBeChecked()) {
            run.calm();
            time.pass(VenueRun.PROMISED);
            run.check();
        } else if (isReckless) {
            mayHaveDestroyedReports = true;
            misbehaveAtAnyTime();
        } else if (isUnruly) {
            misbehave();
        }
    }

    boolean canBeChecked() {
        return isReckless || isKnown(SessionBookmark::answersProbes);
    }

    private boolean hasSavedReport() {
        return !isRenumbered && isKnown(bookmark -> bookmark.fingerprint() != 0);
    }

    private void misbehaveAtAnyTime() {
        boolean isSettled = venue.isLoggedOn() && time.nowMs() - loggedOnMs > 1000;
        switch (time.random.nextInt(3)) {
            case 0 -> {
                if (!hasQueuedReports || (discards && run.isEveryReportDue())) {
                    venue.cut(time.chance(0.6));
                    renumber();
                }
            }
            case 1 -> {
                if (isSettled || hasSavedReport() || discards) {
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

    void logOn(boolean reset, boolean waits) {
        node = time.chance(0.5) ? node : time.random.nextInt(nodes.size());
        SimulatedNode old = nodes.get(node);
        // Until a node has checked a sequence that may be past the old one, it can't tell one new sequence from two.
        boolean mustBeChecked = !isUnruly && isRenumbered && hasQueuedReports && !reset;
        mayBeFlagged |= isLogoutOfOldSequence
                && copies().flatMap(List::stream)
                        .anyMatch(copy -> copy.latest().state() == SessionProgress.State.LOGGED_OUT
                                && venue.hasPassed(copy.latest().bookmark().next()));
        if (mustBeChecked) {
            run.calm();
        }
        if (old.isDead()) {
            nodes.set(node, start(old.config.name(), time.chance(0.8) ? old.disk : new SimulatedNode.Disk(session)));
        }
        venue.beginLogon(nodes.get(node), reset);
        if ((waits || mustBeChecked) && venue.awaitLogon()) {
            hasQueuedReports = false;
            isRenumbered = false;
            run.onLoggedOn();
            hasResetWithinHours |= loggedOnMs == 0 && run.isOverdueBy(Duration.ofSeconds(4));
            loggedOnMs = time.nowMs();
            time.pass(Duration.ofSeconds(mustBeChecked ? 2 : 0));
        }
    }

    private void endDay() {
        if (!venue.isLoggedOn()) {
            return;
        }
        venue.logOut();
        if (venue.isLoggedOut()) {
            hasQueuedReports = false;
            isLogoutOfOldSequence = time.chance(0.6);
            if (isLogoutOfOldSequence) {
                hasResetWithinHours = true;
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
                run.report();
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

    /** Only once a report is saved, and while none is queued. */
    private void misbehave() {
        if (hasQueuedReports || !isKnown(bookmark -> bookmark.fingerprint() != 0)) {
            return;
        }
        mayHaveDestroyedReports = true;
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
                .map(shard -> ((SessionCopyList) shard.answer(new Query.SessionCopies(session.name()))).copies());
    }

    private SimulatedNode start(String name, SimulatedNode.Disk disk) {
        return run.cluster.start(name, session, disk);
    }
}
