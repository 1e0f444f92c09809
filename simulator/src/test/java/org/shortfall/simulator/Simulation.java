package org.shortfall.simulator;

import static org.shortfall.simulator.Timeline.MS;
import static org.shortfall.simulator.Timeline.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.shortfall.ledger.TaggedValuation;
import org.shortfall.model.Answer;
import org.shortfall.model.Limits;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.AccountAt;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.NodeStatus;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Reply;
import org.shortfall.protocol.service.ShardService;
import org.shortfall.replica.ReplicaSettings;
import org.shortfall.storage.History;
import org.shortfall.storage.SnapshotId;

/** One shard at three sites, running the shipped replica, with its book loaded and its clients and feeds at work. */
final class Simulation {
    private static final long PATIENCE_NS = 20 * SECOND;
    private static final long PLAINLY_FUTURE_NS = 110 * MS;

    final Timeline timeline;
    final List<Machine> machines = new ArrayList<>();
    final List<Machine> witnesses = new ArrayList<>();

    /** The replicas' machines, and then the witnesses'. */
    final List<Machine> voters = new ArrayList<>();

    final Network network;
    final Judge judge;
    final List<Feed> feeds = new ArrayList<>();
    final List<Trader> traders = new ArrayList<>();
    final List<Subscriber> subscribers = new ArrayList<>();

    Simulation(long seed) {
        this(seed, false);
    }

    /** Unless it is {@code fullSize}, its bounds are tiny, so that a short run with little traffic meets them all. */
    Simulation(long seed, boolean fullSize) {
        this(seed, fullSize, fullSize ? OptionalLong.of(ReplicaSettings.SNAPSHOT_EVERY_BYTES) : OptionalLong.empty());
    }

    Simulation(long seed, boolean fullSize, OptionalLong statedSnapshotEveryBytes) {
        this(seed, fullSize, statedSnapshotEveryBytes, 3);
    }

    static Simulation ofNine(long seed) {
        return new Simulation(seed, false, OptionalLong.empty(), 9);
    }

    Simulation(long seed, boolean fullSize, OptionalLong statedSnapshotEveryBytes, int voterCount) {
        timeline = new Timeline(seed);
        network = new Network(timeline, voterCount, voters);
        judge = new Judge(timeline);
        long snapshotEveryBytes = statedSnapshotEveryBytes.orElseGet(() -> timeline.between(40_000, 400_000));
        for (int member = 0; member < voterCount; member++) {
            voters.add(new Machine(member, timeline, network, snapshotEveryBytes, fullSize));
            (member < 3 ? machines : witnesses).add(voters.getLast());
        }
        voters.forEach(Machine::start);
        for (int feed = 0; feed < Firm.FEEDS; feed++) {
            feeds.add(new Feed(feed, timeline, machines, judge));
        }
        judge.hiddenLag = this::hiddenLagNs;
        awaitServing();
        submit(new Records(1, Firm.openingBook()));
        submit(Firm.openingPositions());
        export(machines.getFirst());
        awaitServing();
        timeline.run(50 * MS);
        for (int site = 0; site < 3; site++) {
            List<Machine> nearestFirst = new ArrayList<>(machines);
            Collections.rotate(nearestFirst, -site);
            traders.add(new Trader(site, nearestFirst, timeline, network, judge));
        }
        subscribers.add(new Subscriber(timeline, machines, judge));
        subscribers.add(new Subscriber(timeline, machines, judge));
    }

    /**
     * The promise assumes that two nodes start with a right clock. A node that started slow, is slow still, and has a peer
     * that agrees, can't see a feed lag by as much. A much slower one sees ticks from the future, and has no excuse.
     */
    private long hiddenLagNs(int site, int share) {
        Machine own = machines.get(site);
        long peersErrorNs = Math.min(
                machines.get((site + 1) % 3).clockErrorAtStartNs, machines.get((site + 2) % 3).clockErrorAtStartNs);
        long slowNs = -Math.max(Math.max(own.clockErrorAtStartNs, own.clockErrorNs), peersErrorNs);
        long lagNs = feeds.get(share % Firm.FEEDS).recentLagNs();
        return slowNs > lagNs + PLAINLY_FUTURE_NS ? 0 : Math.clamp(slowNs, 0, lagNs);
    }

    void run(long durationNs) {
        timeline.run(durationNs);
    }

    void await(String what, BooleanSupplier condition) {
        if (!timeline.runUntil(condition, PATIENCE_NS)) {
            List<String> states = new ArrayList<>();
            machines.forEach(machine -> machine.status(status -> states.add(status.toString())));
            witnesses.forEach(witness -> states.add(witness.witnessStatus()));
            run(50 * MS);
            throw new AssertionError("Heals: still waiting for " + what + ":\n" + String.join("\n", states));
        }
    }

    void awaitServing() {
        await("all three to serve", () -> machines.stream().allMatch(Machine::isServing));
        for (Machine witness : witnesses) {
            boolean[] isVerified = {false};
            await("a witness to be verified", () -> {
                witness.askIfVerified(answer -> isVerified[0] = answer);
                run(5 * MS);
                return isVerified[0];
            });
        }
    }

    /** The replica at its site, and then the witnesses. */
    List<Machine> siteOf(Machine machine) {
        return voters.stream().filter(voter -> voter.site == machine.site).toList();
    }

    Machine leader() {
        await("one leader", () -> machines.stream().filter(Machine::leads).count() == 1);
        return machines.stream().filter(Machine::leads).findFirst().orElseThrow();
    }

    NodeStatus status(Machine machine) {
        return ask(machine, "a status", (service, reply) -> service.query(new Query.Status(), Gate.CONFIRMED, reply));
    }

    org.shortfall.protocol.service.Receipt submit(Body body) {
        return ask(leader(), "a receipt", (service, reply) -> service.submit(body, false, reply));
    }

    /** Ends every fault, lets the cluster recover by itself, and checks all that it holds at every site. */
    void healAndCheck() {
        heal();
        await("stalled disks to move", () -> voters.stream().allMatch(it -> it.diskStalledUntilNs <= timeline.nowNs()));
        traders.forEach(trader -> trader.trading = false);
        await("every fill's acknowledgement", () -> traders.stream().allMatch(Trader::isSettled));
        awaitServing();
        feeds.forEach(feed -> feed.halted = true);
        run(2 * Limits.FRESH_MS * MS);
        long quietSinceNs = timeline.nowNs();
        await(
                "fresh streams",
                () -> subscribers.stream().allMatch(subscriber -> subscriber.heardFreshSince(quietSinceNs)));
        for (Machine machine : machines) {
            Set<String> inShortfall = new TreeSet<>();
            export(machine).stream()
                    .filter(answer -> answer.margin().inShortfall())
                    .forEach(answer -> inShortfall.add(answer.account()));
            await(
                    "the streams to add up to the list",
                    () -> subscribers.stream().allMatch(subscriber -> subscriber.inShortfall.equals(inShortfall)));
            await(
                    "site " + machine.site + " to be fresh",
                    () -> export(machine).stream().noneMatch(Answer::stale));
        }
        List<Machine> whole =
                machines.stream().filter(machine -> !machine.historyHasHoles).toList();
        checkAgainstRecomputation(timeline.any(whole.isEmpty() ? machines : whole));
    }

    /** Answers from every site, against the reference calculation over what one disk has kept. */
    private void checkAgainstRecomputation(Machine machine) {
        List<Answer> soFar = judge.answers();
        long reached = judge.newestPosition();
        await("the disk's stall to end", () -> timeline.nowNs() >= machine.diskStalledUntilNs);
        run(300 * MS);
        List<SnapshotId> snapshots = History.open(machine.disk, null).snapshots();
        long keptFrom = snapshots.isEmpty() ? 0 : snapshots.getFirst().position();
        List<Answer> given = soFar.stream()
                .filter(answer -> answer.tag().position() >= keptFrom)
                .toList();
        if (!machine.historyHasHoles) {
            List<TaggedValuation> recomputed = machine.audit()
                    .asOf(given.stream()
                            .map(answer ->
                                    new AccountAt(answer.account(), answer.tag().position()))
                            .toList());
            for (int i = 0; i < given.size(); i++) {
                Answer answer = given.get(i);
                TaggedValuation reference = recomputed.get(i);
                Judge.require(
                        answer.margin().equals(reference.margin())
                                && answer.tag().equals(reference.tag()),
                        "Exact",
                        () -> answer + " recomputes as " + reference);
            }
        }
        for (TaggedValuation value : machine.audit().recompute().accounts()) {
            judge.onAnswer(
                    machine.site,
                    new Answer(value.account(), value.margin(), value.tag(), Answer.UNKNOWN_AGE, true),
                    reached);
        }
    }

    void heal() {
        network.healAll();
        network.setLoss(0.001);
        for (Machine machine : voters) {
            network.plugIn(machine.member);
            machine.clockErrorNs = 0;
            machine.diskDelayNs = 0;
            machine.bookDelayNs = 0;
            machine.inputCostNs = 0;
            machine.disk.setCapacityBytes(Long.MAX_VALUE);
            if (machine.isUp()
                    && machine.clockErrorAtStartNs > 0
                    && machines.stream().allMatch(each -> each.hasStartedFast)) {
                // A node that has known only fast clocks stays stale until an operator restarts it.
                machine.kill();
            }
            machine.start();
        }
        feeds.stream().flatMap(feed -> feed.lines.stream()).forEach(line -> {
            line.dead = false;
            line.lagNs = 0;
        });
    }

    private List<Answer> export(Machine machine) {
        long leastPosition = judge.newestPosition();
        Listing listing = ask(
                machine,
                "an export",
                (service, reply) -> service.query(
                        new Query.Export(),
                        Gate.CONFIRMED,
                        Reply.of(
                                result -> {
                                    result.answers()
                                            .forEach(answer -> judge.onAnswer(machine.site, answer, leastPosition));
                                    reply.succeed(result);
                                },
                                reply::fail)));
        long accounts = listing.answers().stream()
                .map(Answer::account)
                .filter(Firm::hasAccount)
                .count();
        Judge.require(accounts == Firm.ACCOUNTS, "Saved", () -> "accounts are missing from " + listing);
        return listing.answers();
    }

    /** Repeats a call until it succeeds. */
    <T> T ask(Machine machine, String what, BiConsumer<ShardService, Reply<T>> call) {
        List<T> results = new ArrayList<>();
        await(what + " from site " + machine.site, () -> {
            machine.call(service -> call.accept(service, Reply.of(results::add, _ -> {})));
            return timeline.runUntil(() -> !results.isEmpty(), 600 * MS);
        });
        return results.getFirst();
    }
}
