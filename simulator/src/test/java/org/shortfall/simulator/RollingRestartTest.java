package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Timeline.MS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Limits;
import org.shortfall.replica.Replica;

class RollingRestartTest {
    @Test
    void aLateFeedHoldsUpReadinessForAWhileAndADeadOneDoesNot() {
        Scenario.play(1, s -> {
            s.simulation.feeds.get(1).lines.forEach(line -> line.lagNs = 500 * MS);
            s.run(1000);
            s.restart(s.c, () -> {});
            s.run(3000);
            assertThat(s.c.isServing()).isFalse();
            assertThat(s.simulation.status(s.c).explanation()).contains("until its answers are fresh");
            s.run(8000);
            assertThat(s.c.isServing()).isTrue();

            s.simulation.feeds.get(1).lines.forEach(line -> line.dead = true);
            s.run(1500);
            s.restart(s.c, () -> {});
            s.run(2000);
            assertThat(s.c.isServing()).isTrue();
        });
    }

    @Test
    void aRestartedNodeAnswersFreshlyFromTheMomentThatItServes() {
        Scenario.play(s -> {
            s.run(700);
            for (Machine machine : s.simulation.machines) {
                List<Machine> others = s.simulation.machines.stream()
                        .filter(other -> !other.equals(machine))
                        .toList();
                s.clientsUse(others.toArray(Machine[]::new));
                s.judge.startCounting();
                machine.drive(Replica::retire);
                s.run(300);
                machine.kill();
                machine.historyHasHoles = true;
                s.run(1000);
                machine.start();
                s.simulation.await("the restarted node", machine::isServing);
                assertThat(s.simulation.status(machine).feeds()).allMatch(feed -> feed.ageMs() <= Limits.FRESH_MS);

                s.clientsUse(machine);
                s.run(300);
                assertThat(s.judge.staleAnswers).isZero();
                assertThat(s.judge.freshAnswers).isPositive();
            }
        });
    }
}
