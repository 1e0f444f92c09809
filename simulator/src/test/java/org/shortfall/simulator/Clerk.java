package org.shortfall.simulator;

import static org.shortfall.simulator.Timeline.MS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.shortfall.ledger.MixedJournal;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Subject;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.protocol.service.Reply;

/** Sends every kind of input to one or two sites at random, for accounts of its own, and feeds their prices. */
final class Clerk {
    private static final long STEP_NS = 15 * MS;
    private static final int STEPS_BETWEEN_FULL_IMAGES = 20;

    private final Timeline timeline;
    private final List<Machine> machines;
    private final Judge judge;
    private final Queue<Body> unsent;
    private final List<String> instruments;
    private long sequence;
    int receipts;

    Clerk(Simulation simulation, long seed, long durationNs) {
        timeline = simulation.timeline;
        machines = simulation.machines;
        judge = simulation.judge;
        unsent = MixedJournal.of(seed, (int) (durationNs / STEP_NS), wallNs(), STEP_NS).stream()
                .map(Clerk::vouchingForOverrides)
                .collect(Collectors.toCollection(ArrayDeque::new));
        instruments = unsent.stream()
                .flatMap(body -> body instanceof Records records ? records.inputs().stream() : Stream.empty())
                .map(Subject::of)
                .filter(subject -> subject != null && subject.aspect() == Subject.Aspect.TERMS)
                .map(Subject::name)
                .distinct()
                .toList();
        timeline.every(STEP_NS, STEP_NS + 1, this::work);
    }

    /** An override with no {@code good_until} would keep its holders stale, and a healed cluster must be fresh. */
    private static Body vouchingForOverrides(Body body) {
        return body instanceof Records records
                ? new Records(
                        records.requestId(),
                        records.inputs().stream()
                                .map(input -> input instanceof PriceOverride override
                                        ? override.goodUntil(Long.MAX_VALUE)
                                        : input)
                                .toList())
                : body;
    }

    private void work() {
        Body body = unsent.poll();
        if (body != null && !(body instanceof Epoch)) {
            for (long copies = timeline.between(1, 2); copies > 0; copies--) {
                Machine machine = timeline.any(machines);
                machine.call(service ->
                        service.submit(body, true, Reply.of(receipt -> accept(machine, body, receipt), _ -> {})));
            }
        }
        sequence++;
        for (String feed : MixedJournal.FEEDS) {
            FeedMessage image = FeedMessage.whole(feed, sequence, true, wallNs(), image(body != null));
            machines.forEach(machine -> machine.call(service -> service.publish(image, _ -> {})));
        }
    }

    private void accept(Machine machine, Body body, Receipt receipt) {
        receipts++;
        AnswerRows answers = receipt.answers();
        for (int row = 0; row < answers.size(); row++) {
            if (answers.has(row)) {
                judge.onAnswer(machine.site, answers.answer(row, accountOf(body, row)), receipt.position());
            }
        }
    }

    private static String accountOf(Body body, int row) {
        return body instanceof Postings postings
                ? postings.literal(postings.ref(NameSpace.ACCOUNT, row))
                : ((Input.ForAccount) ((Records) body).inputs().get(row)).account();
    }

    /** Now and then every instrument at an old price, and perhaps one at a new one. */
    private FeedMessage.Ticks image(boolean withNews) {
        List<Tick> ticks = new ArrayList<>();
        if (sequence % STEPS_BETWEEN_FULL_IMAGES == 0) {
            instruments.forEach(name -> ticks.add(new Tick(name, Decimals.ONE, 0)));
        }
        if (withNews) {
            ticks.add(
                    new Tick(timeline.any(MixedJournal.INSTRUMENTS), timeline.between(0, 60 * Decimals.ONE), wallNs()));
        }
        return Feed.columns(ticks);
    }

    private long wallNs() {
        return Timeline.START_WALL_NS + timeline.nowNs();
    }
}
