package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Timeline.MS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Answer;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.NodeStatus;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Reply;

/** A and B are lost while C is cut off, and the shard is recovered from C. */
class RecoveryMarkTest {
    private final Simulation simulation = new Simulation(1);
    private final Machine a = simulation.machines.get(0);
    private final Machine b = simulation.machines.get(1);
    private final Machine c = simulation.machines.get(2);

    @Test
    void theFirstAnswerIsMarkedAndNoLostTagComesAgain() {
        simulation.traders.forEach(trader -> trader.sites = List.of(b));
        simulation.subscribers.forEach(subscriber -> subscriber.sites = List.of(b));
        simulation.run(500 * MS);
        simulation.network.isolate(c.site);
        simulation.run(1000 * MS);
        long lostNs = Timeline.START_WALL_NS + simulation.timeline.nowNs();
        long lostEpoch = simulation.status(a).epoch();
        long keptEpoch = simulation.status(c).epoch();
        assertThat(lostEpoch).isGreaterThan(keptEpoch + 10);
        Stream.of(a, b).forEach(machine -> {
            machine.losePower();
            machine.disk.wipe();
        });
        simulation.network.healAll();
        a.start();
        simulation.run(1000 * MS);

        List<Answer> answers = new ArrayList<>();
        simulation.<NodeStatus>ask(
                a,
                "an override",
                (service, reply) -> service.query(new Query.Attest("ann", "lost"), Gate.CONFIRMED, reply));
        for (int step = 0; step < 2000; step++) {
            c.call(service -> service.query(
                    new Query.Export(),
                    Gate.CONFIRMED,
                    Reply.of(all -> answers.add(all.answers().getFirst()), _ -> {})));
            simulation.run(MS);
        }
        assertThat(answers).isNotEmpty().allSatisfy(answer -> {
            assertThat(answer.reasons()).extracting(Reason::cause).contains(Reason.Cause.RECOVERED);
            assertThat(answer.tag().epoch()).isGreaterThan(lostEpoch);
        });
        assertThat(simulation.status(c).explanation()).contains("the gap 'recovery'");
        assertThat(simulation.status(c).gauges()).containsEntry("open_recovery", 1L);

        assertThat(positionAt(lostNs)).asString().contains("NOT_FOUND", "a recovery lost");
        assertThat(positionAt(lostNs - 1200 * MS)).isInstanceOf(Tag.class);
        assertThat(positionAt(answers.getLast().tag().timeNs() - 100 * MS)).isInstanceOf(Tag.class);
    }

    private Object positionAt(long timeNs) {
        List<Object> replies = new ArrayList<>();
        c.call(service ->
                service.query(new Query.PositionAt(timeNs), Gate.CONFIRMED, Reply.of(replies::add, replies::add)));
        simulation.run(1000 * MS);
        return replies.getFirst();
    }
}
