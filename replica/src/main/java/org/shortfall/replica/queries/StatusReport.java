package org.shortfall.replica.queries;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Sequencer;
import org.shortfall.consensus.Settings;
import org.shortfall.consensus.Status;
import org.shortfall.ledger.Counts;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.backoffice.firm.IssuedTokens;
import org.shortfall.model.Build;
import org.shortfall.model.Clock;
import org.shortfall.model.Tag;
import org.shortfall.model.Version;
import org.shortfall.prices.PriceDesk;
import org.shortfall.protocol.service.NodeStatus;
import org.shortfall.replica.ReplicaSettings;
import org.shortfall.replica.ReplicaState;
import org.shortfall.replica.files.FoundDamage;
import org.shortfall.replica.index.FillIndex;
import org.shortfall.replica.inputs.Intake;
import org.shortfall.replica.peers.PeerRouter;
import org.shortfall.replica.peers.StateHashes;
import org.shortfall.replica.room.ShardRoom;

/** This replica's account of itself. Confined to the sequencer's thread. */
public final class StatusReport {
    private final ReplicaSettings settings;
    private final Sequencer sequencer;
    private final Intake intake;
    private final ReplicaState progress;
    private final StateHashes hashes;
    private final FillIndex index;
    private final PriceDesk desk;
    private final ShardRoom room;
    private final HistoryReach history;
    private final FoundDamage damage;
    private final PeerRouter environment;
    private final Clock clock;
    private volatile @Nullable Counts lastCounts;
    private final Map<String, Long> counters = new TreeMap<>(Map.of(
            "leader_changes",
            0L,
            "snapshots",
            0L,
            "back_pressure_ns",
            0L,
            "requests_for_ease",
            0L,
            "snapshots_received",
            0L,
            "epoch_bytes",
            0L,
            "archive_failures",
            0L,
            "history_drops",
            0L));

    public StatusReport(
            ReplicaSettings settings,
            Sequencer sequencer,
            Intake intake,
            ReplicaState progress,
            StateHashes hashes,
            FillIndex index,
            PriceDesk desk,
            ShardRoom room,
            HistoryReach history,
            FoundDamage damage,
            PeerRouter environment,
            Clock clock) {
        this.settings = settings;
        this.sequencer = sequencer;
        this.intake = intake;
        this.progress = progress;
        this.hashes = hashes;
        this.index = index;
        this.desk = desk;
        this.room = room;
        this.history = history;
        this.damage = damage;
        this.environment = environment;
        this.clock = clock;
    }

    public void count(String counter) {
        add(counter, 1);
    }

    public void add(String counter, long amount) {
        counters.merge(counter, amount, Long::sum);
    }

    /** What this replica is doing or waiting for, in plain words. */
    public String explanation() {
        return progress.isRecovering()
                ? activity()
                        + "; its shard was recovered from a loss, and its answers are stale until the gap 'recovery' is dismissed"
                : activity();
    }

    private String activity() {
        Status core = sequencer.status();
        String waitingFor = core.waitingFor();
        if (hashes.verdict() != StateHashes.Verdict.TRUSTED) {
            return "its state differs from a peer's, so it answers nothing until the third replica, or a replay of the journal, says which is right";
        } else if (progress.latest() == null && index.missingSegments() > 0) {
            return ("fetching text identities from its peers: %d files of the fill index to go."
                                    + " If all three nodes go on lacking them, copy fill-index/reports-* from a backup")
                            .formatted(index.missingSegments())
                    + (core.leader() == Sequencer.NOBODY && waitingFor != null
                            ? "; and waiting for " + waitingFor
                            : "");
        } else if (progress.isPaused()) {
            return "its heap is full and its peers' are not, so it has stepped aside: give it a larger one";
        } else if (room.disk().isExhausted()) {
            return "its disk is full, so it writes no more of the journal: repair its archive, or give it more room";
        } else if (progress.isStuck()) {
            return "its ledger has stopped, at a slow input or at a disk that does not answer";
        } else if (progress.hasHungRead()) {
            return "a read of its data folder hangs, or a write of its fill index, so it has stepped aside: check its disk";
        } else if (waitingFor != null) {
            return "waiting for " + waitingFor;
        } else if (!progress.hasOwnAccounts()) {
            return "waiting for its shard and its cluster.toml to have the same slot table";
        } else if (progress.readable() == null) {
            return "catching up with the journal";
        } else if (progress.isRetired()) {
            return "stopping";
        } else if (progress.awaitsUpgrade()) {
            return "its shard has data from an older release, and waits for its other nodes to run this one";
        } else if (progress.awaitsOtherShards()) {
            return "caught up, and asking the other shards for firm-wide inputs";
        } else if (!progress.isWarm() && progress.isInTouch(clock.monotonicNs())) {
            return "caught up, and waiting until its answers are fresh";
        }
        if (!progress.isServing(clock.monotonicNs())) {
            return "behind, or out of touch with the leader";
        }
        if (!room.shortage().isEmpty()) {
            return "serving, but " + room.shortage();
        }
        if (damage.needsRepair()) {
            return "serving, but its journal is damaged, and it starts again once both peers can do without it: replace no other node yet";
        }
        if (environment.awaitsDirectLink()) {
            return "serving, but it reaches one peer only by way of the other: restart no other node yet";
        }
        if (progress.mayLackForkFiles()) {
            return "serving, but still without the files that its shard keeps for a new shard: replace no other node yet";
        }
        return isCopyingIndex(core)
                ? "serving, but still copying the fill index: replace no other node yet"
                : "serving";
    }

    /** One of a pair does not wait for the dark site, which keeps what it has. */
    private boolean isCopyingIndex(Status core) {
        return index.mayStillCopyFrom(peer -> core.partner() == Sequencer.NOBODY || core.partner() == peer);
    }

    /** Completes on another stage. */
    void status(Consumer<NodeStatus> done) {
        Status core = sequencer.status();
        String explanation = explanation();
        boolean serving = progress.isServing(clock.monotonicNs());
        // Only a ledger that has caught up knows what its fill index lacks. With no leader, one that has loaded is as
        // far as any.
        Ledger ledger = progress.latest();
        boolean verified = core.verified()
                && (core.leader() == Sequencer.NOBODY ? ledger : progress.readable()) != null
                && hashes.verdict() == StateHashes.Verdict.TRUSTED
                && !progress.mayLackForkFiles()
                && !damage.needsRepair()
                && !environment.awaitsDirectLink()
                && !isCopyingIndex(core);
        List<NodeStatus.Peer> peers =
                core.peers().stream().map(peer -> describe(peer, core)).toList();
        Map<String, Long> totals = new TreeMap<>(counters);
        Map<String, Long> gauges = new TreeMap<>(index.gauges());
        gauges.putAll(room.gauges());
        gauges.putAll(history.gauges());
        totals.put("entries", core.commitIndex());
        totals.put("damaged_reads", damage.count());
        gauges.put("suspicion_timeout_ms", TimeUnit.NANOSECONDS.toMillis(core.suspicionTimeoutNs()));
        gauges.put("open_recovery", progress.isRecovering() ? 1L : 0L);
        gauges.put("rules_version", ledger == null ? 0L : ledger.version().number());
        gauges.put("latest_rules_version", (long) Version.CURRENT.number());
        gauges.put("paired", core.paired() ? 1L : 0L);
        gauges.put(
                "witnesses_not_voting",
                core.peers().stream()
                        .filter(peer -> Settings.isWitness(peer.id()) && !peer.counts())
                        .count());
        gauges.put("waiting_input_bytes", intake.waitingBytes());
        gauges.put("admission_window_bytes", intake.windowBytes());
        gauges.put(
                "undelivered_inputs", ledger == null ? 0L : ledger.propagation().undeliveredInputs());
        gauges.put("firm_notice_open", ledger != null && ledger.notices().isClosed() ? 0L : 1L);
        IssuedTokens.Unscoped unscoped = ledger == null ? new IssuedTokens.Unscoped(0, 0) : ledger.unscopedTokens();
        gauges.put("unscoped_tokens", unscoped.count());
        gauges.put("unscoped_tokens_end_ns", unscoped.endNs());
        gauges.put("token_expiry_ns", ledger == null ? 0 : ledger.earliestTokenExpiryNs());
        environment.measure(totals, gauges);
        withCounts(counts -> desk.status(prices -> {
            gauges.put("accounts", (long) counts.accounts());
            gauges.put("instruments", (long) counts.instruments());
            gauges.put("accounts_in_shortfall", (long) counts.inShortfall());
            gauges.put("accounts_in_doubt", (long) counts.incomplete());
            gauges.put("suspended_inputs", (long) counts.suspended());
            gauges.put("open_doubts", (long) counts.doubts());
            gauges.put("unpriced_instrument_held", counts.isUnpricedHeld() ? 1L : 0L);
            gauges.put("open_sources", (long) counts.openSources());
            gauges.put("identity_bytes", counts.identityBytes());
            gauges.put("wall_ns", clock.wallNs());
            gauges.put("clock_error_ms", prices.clockErrorMs());
            gauges.put("epoch_interval_us", prices.epochIntervalUs());
            gauges.put("held_ticks", (long) prices.heldTicks());
            totals.put("relayed_marks", prices.relayedMarks());
            done.accept(new NodeStatus(
                    settings.members().get(settings.self()),
                    settings.site(),
                    settings.shard(),
                    core.role().name().toLowerCase(Locale.ROOT),
                    core.term(),
                    core.leader() == Sequencer.NOBODY
                            ? null
                            : settings.members().get(core.leader()),
                    verified,
                    serving,
                    explanation,
                    counts.tag().position(),
                    counts.tag().epoch(),
                    peers,
                    prices.feeds(),
                    totals,
                    gauges,
                    Build.VERSION));
        }));
    }

    private void withCounts(Consumer<Counts> next) {
        Ledger ledger = progress.latest();
        if (ledger == null) {
            next.accept(noCounts());
        } else if (progress.isStuck()) {
            // The ledger's thread may never answer.
            next.accept(Objects.requireNonNullElseGet(lastCounts, this::noCounts));
        } else {
            ledger.counts(counts -> {
                lastCounts = counts;
                next.accept(counts);
            });
        }
    }

    private Counts noCounts() {
        return new Counts(new Tag(settings.shard(), 0, 0), 0, 0, 0, 0, 0, 0, 0, 0, false);
    }

    private NodeStatus.Peer describe(Status.Peer peer, Status core) {
        return new NodeStatus.Peer(
                settings.members().get(peer.id()),
                peer.silentNs() < 0 ? -1 : TimeUnit.NANOSECONDS.toMillis(peer.silentNs()),
                core.role() == Status.Role.LEADER ? core.lastIndex() - peer.durableIndex() : 0,
                environment.bytesSent(peer.id()),
                Settings.isWitness(peer.id()) && peer.counts());
    }
}
