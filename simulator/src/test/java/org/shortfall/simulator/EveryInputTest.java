package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Reply;

class EveryInputTest {
    static LongStream seeds() {
        long first = Long.getLong("simulator.first", 0);
        return LongStream.range(first, first + Long.getLong("simulator.seeds", 100));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void replicasAgreeWithEachOtherAndTheRecomputationThroughRandomFaults(long seed) {
        Simulation simulation = new Simulation(seed);
        Clerk clerk = new Clerk(simulation, seed, 4 * SECOND);
        simulation.run(SECOND);
        new Faults(simulation).strikeFor(3 * SECOND);
        simulation.healAndCheck();
        assertThat(clerk.receipts).isPositive();
        assertThat(simulation.machines).allMatch(machine -> machine.rebuilds == 0);
    }

    @Test
    void aQueryThatBreaksFailsAloneAndTheNodeGoesOn() {
        Scenario.play(1, s -> {
            List<Failure> failures = new ArrayList<>();
            s.a.historyIsUnreadable = true;
            s.a.call(service -> service.query(
                    new Query.Why(Firm.account(0), 1, 2), Gate.CONFIRMED, Reply.of(_ -> {}, failures::add)));
            s.simulation.await("the failure", () -> !failures.isEmpty());
            s.a.historyIsUnreadable = false;
            assertThat(failures.getFirst().message()).contains("a fault that nobody foresaw");
            s.expectAcknowledgements();
        });
    }
}
