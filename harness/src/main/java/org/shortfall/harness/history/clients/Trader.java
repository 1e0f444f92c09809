package org.shortfall.harness.history.clients;

import static org.shortfall.harness.history.judge.TickScript.MS;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.shortfall.client.Ack;
import org.shortfall.harness.history.judge.Judge;
import org.shortfall.harness.history.judge.Probe;
import org.shortfall.harness.history.judge.ProbeFill;
import org.shortfall.model.Answer;
import org.shortfall.model.Token;

/** A client that makes one call at a time, through any of its doors, and remembers for itself what it has been told. */
final class Trader implements Runnable {
    /** With the calls' own time, this bounds the rate of new fills. */
    static final long PAUSE_NS = 20 * MS;

    private static final int MAX_BATCH = 4;

    private final Scene scene;
    private final FillPlan plan;
    private final List<? extends Door> doors;
    private final Recomputer recomputer;
    private final SplittableRandom random;
    private final long[] seenPositions;
    private final int[] ownFills;
    private final Token firstToken;
    private Token token;
    private List<ProbeFill> unanswered = List.of();
    private List<ProbeFill> acknowledged = List.of();

    Trader(
            Scene scene,
            FillPlan plan,
            List<? extends Door> doors,
            Recomputer recomputer,
            Token token,
            SplittableRandom random) {
        this.scene = scene;
        this.plan = plan;
        this.doors = doors;
        this.recomputer = recomputer;
        this.token = token;
        firstToken = token;
        this.random = random;
        seenPositions = new long[scene.book().all().size()];
        ownFills = new int[seenPositions.length];
    }

    /** One round. Reading straight after an acknowledgement, at another door, is what finds a lagging replica. */
    @Override
    public void run() {
        List<ProbeFill> fills = unanswered.isEmpty() || random.nextInt(4) == 0 ? chooseFills() : unanswered;
        unanswered = submit(anyOf(doors), fills) ? List.of() : fills;
        read(fills.getFirst().probe(), Door.Order.AFTER_TOKEN);
        read(plan.openAccount(random), anyOf(List.of(Door.Order.values())));
        read(anyOf(scene.book().swinging()), Door.Order.AFTER_TOKEN);
        scene.sleep(PAUSE_NS);
    }

    /** A batch of nothing but repeats takes a path of its own, outside the journal. */
    private List<ProbeFill> chooseFills() {
        if (!acknowledged.isEmpty() && random.nextInt(4) == 0) {
            return acknowledged;
        }
        return Stream.generate(this::chooseFill)
                .limit(random.nextInt(1, MAX_BATCH + 1))
                .toList();
    }

    private ProbeFill chooseFill() {
        return switch (random.nextInt(10)) {
            case 0, 1 -> plan.latest();
            case 2, 3 -> plan.old(random);
            case 4 -> alterIfSaved(plan.openAccount(random));
            default -> plan.next(random);
        };
    }

    private ProbeFill alterIfSaved(Probe probe) {
        int saved = scene.judge().everythingKnown(probe).fills();
        return saved == 0 ? plan.latest() : new ProbeFill(probe, Integer.numberOfTrailingZeros(saved), true);
    }

    private boolean submit(Door door, List<ProbeFill> fills) {
        List<Judge.Sending> sendings = fills.stream().map(scene.judge()::onSent).toList();
        long startNs = scene.nowNs();
        // A reply's token covers the request's, which would hide one that goes back.
        Token after = random.nextBoolean() ? token : firstToken;
        List<Ack> acks = door.submit(fills.stream().map(scene.book()::toTrade).toList(), after)
                .orElse(null);
        if (acks == null) {
            return false;
        }
        noteMajority(door, startNs);
        acknowledged = fills;
        for (int i = 0; i < fills.size(); i++) {
            Probe probe = fills.get(i).probe();
            Ack ack = acks.get(i);
            scene.judge().onAcknowledged(sendings.get(i), ack, scene.where(door));
            ownFills[probe.number()] |= fills.get(i).bit();
            token = token.merge(ack.token());
            if (ack.answer() != null) {
                see(probe, ack.answer(), ownFloor(probe), door, startNs);
            }
        }
        return true;
    }

    private void read(Probe probe, Door.Order order) {
        Door door = anyOf(doors);
        Judge.Floor known = order == Door.Order.AFTER_TOKEN
                ? ownFloor(probe)
                : scene.judge().everythingKnown(probe);
        long startNs = scene.nowNs();
        door.read(probe.name(), order, token).ifPresent(seen -> {
            Answer answer = seen.value();
            if (order == Door.Order.STALE_OK && answer.stale()) {
                var _ = scene.judge().onAnswer(probe, answer, Judge.Floor.NONE, startNs, scene.where(door));
                return;
            }
            if (order != Door.Order.AFTER_TOKEN) {
                noteMajority(door, startNs);
            }
            see(probe, answer, known, door, startNs);
            token = token.merge(seen.token());
        });
    }

    private void see(Probe probe, Answer answer, Judge.Floor floor, Door door, long startNs) {
        var _ = scene.judge().onAnswer(probe, answer, floor, door.freshAtNs(startNs), scene.where(door));
        seenPositions[probe.number()] =
                Math.max(seenPositions[probe.number()], answer.tag().position());
        recomputer.offer(answer);
    }

    private Judge.Floor ownFloor(Probe probe) {
        return new Judge.Floor(seenPositions[probe.number()], ownFills[probe.number()]);
    }

    private void noteMajority(Door door, long startNs) {
        door.site().ifPresent(site -> scene.minority().onMajorityReached(site, startNs, scene.nowNs()));
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
