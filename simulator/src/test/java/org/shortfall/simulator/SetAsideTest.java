package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Scenario.play;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A replica that loses power while it sets its files aside comes back as an empty disk, and heals by itself. */
class SetAsideTest {
    /** Enough disk operations to move every file, and to make the new folder. */
    private static final int STEPS = 40;

    @Test
    void aDivergedStateNeverComesBack() {
        IntStream.range(0, STEPS)
                .parallel()
                .forEach(step -> play(1, s -> {
                    s.diverge(s.c);
                    s.c.disk.crashAfter(step);
                    s.run(300);
                    s.simulation.awaitServing();
                    s.awaitSnapshots(s.c, 2);
                    assertThat(s.simulation.machines)
                            .extracting(machine -> machine.rebuilds)
                            .containsExactly(0, 0, 1);
                    assertThat(s.c.disk.list()).doesNotContain("diverged-identity");
                    s.a.kill();
                    s.expectAcknowledgements();
                }));
    }

    @Test
    void aHalfEmptiedFolderCannotMakeAMajority() {
        IntStream.range(0, STEPS)
                .parallel()
                .forEach(step -> play(1, s -> {
                    s.awaitSnapshots(s.b, 2);
                    s.network.isolate(s.c.site);
                    s.expectAcknowledgements();
                    s.network.isolate(s.a.site);
                    s.b.identityWasDamaged = true;
                    s.restart(s.b, () -> {
                        s.b.disk.flipBit("identity", 100);
                        s.b.disk.crashAfter(step);
                    });
                    s.network.heal(s.b.site, s.c.site);
                    s.expectNoAcknowledgements();
                    assertThat(s.b.disk.subfolder("damaged").list()).contains("identity");
                }));
    }
}
