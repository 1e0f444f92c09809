package org.shortfall.harness.history.clients;

import static org.shortfall.harness.history.judge.TickScript.MS;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.client.Ack;
import org.shortfall.client.Consistency;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.harness.history.judge.DoubtJudge;
import org.shortfall.harness.history.judge.DoubtJudge.Phase;
import org.shortfall.harness.history.judge.Promise;
import org.shortfall.harness.history.judge.StagedDoubt;
import org.shortfall.model.Account;
import org.shortfall.model.Answer;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.DoubtList;
import org.shortfall.protocol.service.Query;

/** Raises and ends doubts of each kind in turn, at any site, and reads their accounts through every door meanwhile. */
final class Doubter implements Runnable {
    private static final long PAUSE_NS = 50 * MS;
    private static final int AT_ONCE = 8;
    private static final int ROUNDS_PER_LIST = 20;
    private static final int WHOLE_LIST = 1_000_000;

    /** A doubt on its way. */
    private static final class Staging {
        final StagedDoubt doubt;
        final Map<StagedDoubt.Party, Long> listedAt = new HashMap<>();
        Phase next = Phase.BEFORE;
        boolean isSent;

        Staging(StagedDoubt doubt) {
            this.doubt = doubt;
        }
    }

    /** An account that exists wherever the token has been reached. */
    private record Opened(String account, Token token) {}

    private final Scene scene;
    private final DoubtJudge judge;
    private final List<JavaDoor> senders;
    private final List<Door> doors;
    private final Recomputer recomputer;
    private final SplittableRandom random;
    private final List<Staging> moving = new ArrayList<>();

    /** These stay open through every fault, until the closing. */
    private final List<Staging> standing = new ArrayList<>();

    private final List<Opened> accounts = new ArrayList<>();
    private Token token;
    private int staged;
    private int rounds;

    Doubter(Scene scene, List<JavaDoor> senders, List<Door> doors, Recomputer recomputer, SplittableRandom random) {
        this.scene = scene;
        judge = scene.judge().doubts();
        this.senders = senders;
        this.doors = doors;
        this.recomputer = recomputer;
        token = senders.getFirst().client().token();
        this.random = random;
    }

    /**
     * Raises a doubt of each kind that makes answers incomplete. One that makes them stale would leave no heartbeat fresh
     * enough to judge.
     */
    void raiseStandingDoubts(ShortfallClient patient) {
        for (StagedDoubt.Script script : StagedDoubt.Script.values()) {
            if (script.cause().flag() == Reason.Flag.INCOMPLETE) {
                standing.add(stage(script));
                advanceTo(Phase.OPEN, standing.getLast(), patient);
            }
        }
    }

    /** One round. */
    @Override
    public void run() {
        if (moving.size() < AT_ONCE) {
            StagedDoubt.Script[] scripts = StagedDoubt.Script.values();
            moving.add(stage(scripts[staged % scripts.length]));
        }
        Staging staging =
                moving.stream().filter(Doubter::silencesHeartbeats).findFirst().orElse(anyOf(moving));
        if (advance(staging, anyOf(senders).client())) {
            staging.doubt.parties().forEach(party -> read(party.account(), token));
        }
        if (!accounts.isEmpty()) {
            Opened any = anyOf(accounts);
            read(any.account, any.token);
        }
        if (++rounds % ROUNDS_PER_LIST == 0) {
            list(anyOf(senders).client(), "a client");
        }
        scene.sleep(PAUSE_NS);
    }

    /** Once the rounds have stopped and every site serves: reads everything, ends every doubt, and reads it again. */
    void close(Map<String, ShortfallClient> patient) {
        readEverywhere(patient);
        moving.addAll(standing);
        List.copyOf(moving)
                .forEach(staging -> advanceTo(
                        Phase.ENDED, staging, patient.values().iterator().next()));
        readEverywhere(patient);
    }

    private static boolean silencesHeartbeats(Staging staging) {
        return staging.next == Phase.ENDED && staging.doubt.script().cause().flag() == Reason.Flag.STALE;
    }

    private Staging stage(StagedDoubt.Script script) {
        return new Staging(new StagedDoubt(
                script,
                scene.market().prefix() + "doubt-" + staged++,
                scene.market().wallNs(scene.nowNs()),
                scene.folder().config()));
    }

    private void advanceTo(Phase phase, Staging staging, ShortfallClient patient) {
        for (Phase _ : EnumSet.range(staging.next, phase)) {
            if (!advance(staging, patient)) {
                scene.findings().add(Promise.HEALS, staging.doubt + " could not be sent with no fault under way");
                return;
            }
        }
    }

    /** Sends the inputs of the next phase, and says whether they were acknowledged. */
    private boolean advance(Staging staging, ShortfallClient client) {
        StagedDoubt doubt = staging.doubt;
        Phase phase = staging.next;
        if (phase == Phase.ENDED && !findPositions(staging, client)) {
            return false;
        }
        List<Input> inputs = switch (phase) {
            case BEFORE -> doubt.opening();
            case OPEN -> doubt.raising();
            case ENDED -> doubt.ending(subject -> Objects.requireNonNull(staging.listedAt.get(subject)));
        };
        if (!staging.isSent) {
            judge.onSent(doubt, phase);
            staging.isSent = true;
        }
        List<Ack> acks = scene.await(submitInOrder(client, inputs), doubt).orElse(null);
        if (acks == null) {
            return false;
        }
        scene.findings()
                .require(
                        acks.stream().noneMatch(ack -> ack.outcome() == Outcome.REFUSED),
                        Promise.SOUND,
                        () -> inputs + " were answered " + acks);
        Token saved = acks.stream().map(Ack::token).reduce(Token::merge).orElseThrow();
        judge.onAcknowledged(doubt, phase, saved);
        token = token.merge(saved);
        staging.isSent = false;
        if (phase == Phase.BEFORE) {
            doubt.parties().forEach(party -> accounts.add(new Opened(party.account(), saved)));
        }
        if (phase == Phase.ENDED) {
            moving.remove(staging);
        } else {
            staging.next = phase == Phase.BEFORE ? Phase.OPEN : Phase.ENDED;
        }
        return true;
    }

    /** An account's terms can fail as unavailable while the inputs behind them are saved, and those would wait in suspense. */
    private static CompletableFuture<List<Ack>> submitInOrder(ShortfallClient client, List<Input> inputs) {
        int opened = 1
                + IntStream.range(0, inputs.size())
                        .filter(at -> inputs.get(at) instanceof Account)
                        .max()
                        .orElse(-1);
        if (opened == 0) {
            return client.submitAll(inputs);
        }
        return client.submitAll(inputs.subList(0, opened))
                .thenComposeAsync(first -> client.submitAll(inputs.subList(opened, inputs.size()))
                        .thenApply(rest ->
                                Stream.concat(first.stream(), rest.stream()).toList()));
    }

    /** As an operator would before a dismissal. */
    private boolean findPositions(Staging staging, ShortfallClient client) {
        if (staging.doubt.script() != StagedDoubt.Script.ALTERED_REPEAT) {
            return true;
        }
        for (StagedDoubt.Party subject : staging.doubt.subjects()) {
            if (!staging.listedAt.containsKey(subject)) {
                Query.Doubts query = new Query.Doubts(1, 0, subject.account());
                Optional<DoubtList> list = scene.await(
                                client.query(subject.shard(), query, Consistency.after(token)), staging.doubt)
                        .map(Seen::value);
                if (list.isEmpty()) {
                    return false;
                }
                if (list.get().total() != 1) {
                    scene.findings().add(Promise.HONEST, staging.doubt + " is listed as " + list.get());
                    return false;
                }
                staging.listedAt.put(subject, list.get().items().getFirst().position());
            }
        }
        return true;
    }

    private void read(String account, Token after) {
        Door door = anyOf(doors);
        door.read(account, Door.Order.AFTER_TOKEN, after).ifPresent(seen -> see(seen.value(), door));
    }

    private void see(Answer answer, Object reader) {
        judge.onAnswer(answer, scene.where(reader));
        recomputer.offer(answer);
    }

    private void list(ShortfallClient client, String who) {
        scene.await(client.doubts(WHOLE_LIST, WHOLE_LIST, Consistency.after(token)), who)
                .ifPresent(seen -> seen.value().forEach(list -> judge.onDoubts(list, scene.where(who))));
    }

    private void readEverywhere(Map<String, ShortfallClient> patient) {
        patient.forEach((site, client) -> {
            String who = "last look at " + site;
            list(client, who);
            client.export(Consistency.after(token))
                    .join()
                    .value()
                    .forEach(listing -> listing.answers().forEach(answer -> judge.onAnswer(answer, scene.where(who))));
        });
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
